# Shared by the scripts in this directory, which source it. Sets TWOFOLD_ROOT, PATH and JAVA_HOME.

TWOFOLD_ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
readonly REQUIRED_JAVA_VERSION=25

# All checkouts share one installation of each database server.
readonly DATABASE_PACKAGES=${XDG_CACHE_HOME:-${HOME:-$TWOFOLD_ROOT/.build}/.cache}/twofold
readonly POSTGRESQL_PACKAGE=postgresql-18.6 MONGODB_PACKAGE=mongodb-8.3.7 SEAWEEDFS_PACKAGE=seaweedfs-4.18
readonly DUCKDB_PACKAGE=duckdb-cli-1.5.1
PATH=$PATH:$DATABASE_PACKAGES/$POSTGRESQL_PACKAGE/bin:$DATABASE_PACKAGES/$MONGODB_PACKAGE/bin
PATH=$PATH:$DATABASE_PACKAGES/$SEAWEEDFS_PACKAGE/bin:$DATABASE_PACKAGES/prometheus/usr/bin
PATH=$PATH:$DATABASE_PACKAGES/$DUCKDB_PACKAGE/bin

# Precedes the choice of a collector: the JVM refuses a second one beside that of JAVA_TOOL_OPTIONS.
readonly DISABLE_COLLECTORS=(-XX:-Use{Serial,Parallel,G1,Z,Shenandoah}GC)

exit_with_error() {
  echo "twofold: $*" >&2
  exit 1
}

# Prints the home of the first JDK that is new enough, or fails.
find_jdk() {
  local java_on_path home version
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" "$TWOFOLD_ROOT/.build/jdk/lib/jvm" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [[ -x $home/bin/java && -r $home/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$home/release")
    if ((${version:-0} >= REQUIRED_JAVA_VERSION)); then
      echo "$home"
      return
    fi
  done
  return 1
}

select_jdk() {
  JAVA_HOME=$(find_jdk) || exit_with_error "no JDK $REQUIRED_JAVA_VERSION in JAVA_HOME, PATH or" \
    "/usr/lib/jvm. Install one (https://adoptium.net/installation) and set JAVA_HOME to it."
  export JAVA_HOME
}

run_maven() {
  command -v mvn >/dev/null || exit_with_error "building needs Apache Maven 3.8 or later on PATH."
  (cd "$TWOFOLD_ROOT" && mvn --batch-mode --no-transfer-progress "$@")
}

readonly BUILDS=$TWOFOLD_ROOT/.build

hash_sources() {
  cd "$TWOFOLD_ROOT"
  find bin/node.options pom.xml modules/*/pom.xml modules/*/src -path '*/src/test' -prune -o -type f -print0 |
    LC_ALL=C sort -z | xargs -0 cksum | cksum | cut -d ' ' -f 1
}

# Each build is an immutable directory of jars, so a rebuild cannot disturb a running node.
build_library() {
  local library=$1 output=$TWOFOLD_ROOT/modules/cli/target/lib
  echo "twofold: building (the first build downloads dependencies)" >&2
  rm -rf "$output"
  MAVEN_OPTS="${DISABLE_COLLECTORS[*]} -XX:+UseParallelGC ${MAVEN_OPTS:-}" run_maven --quiet \
    --threads 4 -Dquick -Dmaven.test.skip --projects modules/cli --also-make package >&2 ||
    exit_with_error "the build failed."
  cp "$TWOFOLD_ROOT"/modules/cli/target/twofold-cli.jar "$output"
  mv "$output" "$library"
}

# Deletes the builds that no process has in its CLASSPATH.
delete_unused_libraries() {
  local library processes
  processes=$(ps axeww) || return 0
  for library in "$BUILDS"/lib-*; do
    [[ $processes == *"$library/"* ]] || rm -rf "$library"
  done
}

# Sets TWOFOLD_LIBRARY to the directory of the jars.
select_library() {
  local library=$TWOFOLD_ROOT/lib
  if [[ ! -d $library ]]; then
    library=$BUILDS/lib-$(hash_sources)
    if [[ ! -d $library ]]; then
      mkdir -p "$BUILDS"
      (
        flock 9
        if [[ ! -d $library ]]; then
          delete_unused_libraries
          build_library "$library"
        fi
      ) 9>"$BUILDS/lock"
    fi
  fi
  TWOFOLD_LIBRARY=$library
}

# Installs the database servers that the PATH lacks, if micromamba is present.
install_databases() {
  command -v micromamba >/dev/null || return 0
  mkdir -p "$DATABASE_PACKAGES"
  (
    flock 9
    command -v initdb >/dev/null || install_package "$POSTGRESQL_PACKAGE"
    command -v mongod >/dev/null || install_package "$MONGODB_PACKAGE"
  ) 9>"$DATABASE_PACKAGES/lock"
}

# Installs the S3 server of the archive's tests and the reader of its exports, after install_databases.
install_object_store() {
  (
    flock 9
    command -v weed >/dev/null || install_package "$SEAWEEDFS_PACKAGE"
    command -v duckdb >/dev/null || install_package "$DUCKDB_PACKAGE"
  ) 9>"$DATABASE_PACKAGES/lock"
}

# Unpacks Debian's tool that tests the alert rules, after install_databases. That needs no root.
install_promtool() {
  (
    flock 9
    command -v promtool >/dev/null && exit
    cd "$DATABASE_PACKAGES"
    apt-cache show prometheus &>/dev/null || apt-get update -q
    apt-get download -qq prometheus
    dpkg-deb --extract prometheus_*.deb prometheus
    rm prometheus_*.deb
  ) 9>"$DATABASE_PACKAGES/lock"
}

install_package() {
  echo "twofold: installing $1 from conda-forge in $DATABASE_PACKAGES" >&2
  micromamba create -qy -p "$DATABASE_PACKAGES/$1" --override-channels -c conda-forge "${1%-*}=${1##*-}" >&2
}

list_missing_databases() {
  local missing=
  command -v initdb >/dev/null || missing="PostgreSQL (initdb, postgres)"
  command -v mongod >/dev/null || missing="${missing:+$missing and }MongoDB (mongod)"
  echo "$missing"
}
