// Polls /v1/status and /v1/inspection, and looks up outcomes.
import { createElement, formatCount, formatDuration, getElement, renderChildren, renderTable } from "./elements.js";
import { computeFailureShare, renderTraffic } from "./traffic.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const NOTABLE_AGE_MS = 100;
const STUCK_AGE_MS = 1000;
const NOTABLE_FAILURE_SHARE = 0.1;
/** Fewer refusals under one holder may be only deadlock victims or rollbacks. */
const SATURATED_REFUSAL_COUNT = 5;
/** The length at which a node cuts each list of an inspection. */
const MAX_LIST_LENGTH = 50;

let token = "";
let latestLookupNumber = 0;
let archive = null;
/** The status and the inspection on the page, or null if they are stale. */
let shownData = null;
let lastRefreshTimeMs = null;

function createShardBadge(shard, nodeName) {
  const state = shard.leader === null ? "bad" : shard.leader === nodeName ? "leader" : "";
  const [role, index] = shard.shard.split("-");
  const badge = createElement("span", `shard ${state}`, role[0] + index);
  badge.classList.toggle("no-database", shard.lacks_database === true);
  badge.title = `${shard.shard}, ${shard.leader === null ? "no leader" : `led by ${shard.leader}`}${shard.lacks_database ? ", cannot use its database" : ""}`;
  return badge;
}

/** Shows each distinct warning once, with the shards that have it. */
function renderWarnings(status) {
  const shardWarnings = status.shards.flatMap(({ shard, warnings }) => warnings.map((text) => ({ shard, text })));
  const describeShards = (entries) => entries[0].shard + (entries.length > 1 ? ` and ${entries.length - 1} more` : "");
  const lines = [
    ...status.nodes.filter((node) => !node.reachable).map((node) => `${node.name} is unreachable: start it on ${node.host}, or check its log and network`),
    ...status.nodes.filter((node) => node.slow).map((node) => `${node.name} is slow: check the CPU steal, disk, collector and network of ${node.host}`),
    ...status.nodes.flatMap((node) => node.warnings.map((text) => `${node.name}: ${text}`)),
    ...[...Map.groupBy(shardWarnings, ({ text }) => text)].map(([text, entries]) => `${describeShards(entries)}: ${text}`),
  ];
  renderChildren("warnings", lines.map((line) => createElement("p", "bad", line)));
}

function renderShards(status) {
  renderTable(
    "shards",
    ["Node", "State", "Latency", "Version", "Zone", "Replicas"],
    status.nodes.map((node) => [
      node.name,
      [node.reachable ? "up" : createElement("span", "bad", "unreachable"), node.state === "active" ? "" : `, ${node.state}`],
      createElement("span", node.slow ? "bad" : "", `${node.commit_latency_ms.toFixed(1)} ms${node.slow ? ", slow" : ""}`),
      node.version,
      node.zone,
      status.shards.filter((shard) => shard.replicas.includes(node.name)).map((shard) => createShardBadge(shard, node.name)),
    ]),
  );
}

function describeArchive(archive) {
  if (archive.state === undefined) {
    return `The archive's state is unknown: ${archive.problem}`;
  }
  const range = archive.latest_time === null ? "" : `, and can restore ${archive.earliest_time} to ${archive.latest_time}`;
  return archive.url === null ? "No archive is running" : `The archive is ${archive.state}${range}${archive.problem === null ? "" : `: ${archive.problem}`}`;
}

const isArchiveHealthy = () => archive?.state === "stopped" || (archive?.state === "current" && archive.problem === null);
/** Neither an archive without a point nor one whose status has not arrived is known to work. */
const isArchivePending = () => archive === null || (archive.state === "starting" && archive.problem === null);
const hasArchiveProblem = () => !isArchiveHealthy() && !isArchivePending();

function summarizeArchive() {
  if (isArchiveHealthy()) {
    return [];
  }
  return [archive?.state === "current" ? "the archive has a problem" : `the archive's state is ${archive?.state ?? "unknown"}`];
}

function describeIndexBuild({ store, index, built, problem }) {
  const activity = built ? `Checking the constraint of index ${index} of ${store}` : `Building index ${index} of ${store}`;
  return problem === null ? activity : `${activity} is blocked: ${problem}`;
}

/** Shows the archive, the index builds, the splits and an unfinished upgrade. */
function renderMaintenance(status, inspection) {
  const advised = status.shards.filter((shard) => shard.split_advised).map(({ shard }) => shard);
  const lines = [
    [hasArchiveProblem() ? "bad" : "note", archive && describeArchive(archive)],
    ...inspection.index_builds.map((build) => [build.problem === null ? "" : "bad", describeIndexBuild(build)]),
    ["", status.pending_splits.length > 0 && `Pending splits: ${status.pending_splits.join(", ")}`],
    ["bad", status.split_failure && `The last split failed: ${status.split_failure}`],
    ["", advised.length > 0 && `Large or busy enough to split: ${advised.join(", ")}`],
    ["", status.upgrade && `Upgrade: ${status.upgrade}`],
  ];
  renderChildren("maintenance", lines.filter(([, text]) => text).map(([style, text]) => createElement("p", style, text)));
}

const isReported = (database, status) => status.shards.some((shard) => shard.database === database.name);

function renderDatabases(status) {
  const { databases } = status;
  getElement("database-legend").hidden = databases.length === 0;
  getElement("database-section").hidden = databases.length === 0;
  renderTable(
    "databases",
    ["Database", "State", "Unflushed", "Flush lag", "Problem"],
    databases.map((database) => [
      database.name,
      database.serving ? "up" : createElement("span", "bad", isReported(database, status) ? "unavailable" : "unknown"),
      formatCount(database.unflushed_count),
      formatDuration(database.flush_lag_ms),
      database.problem,
    ]),
  );
}

/** A cluster that needs a token also uses TLS. The default paths are those that `twofold init` writes. */
const CREDENTIAL_OPTIONS = ' --ca-file "${TWOFOLD_CA_FILE:-ca.pem}" --token-file "${TWOFOLD_TOKEN_FILE:-secrets/admin.token}"';

/** Says how to free a lock. `transaction` is undefined if the holder's coordinator did not list it. */
function createAdvice(attempt, transaction, status, unansweredShards) {
  const gateway = status.nodes.find((node) => node.reachable && node.roles.includes("coordinator"));
  // The quotes keep a shell from reading the brackets as a pattern.
  const address = gateway?.host.includes(":") ? `'[${gateway.host}]:${gateway.grpc_port}'` : `${gateway?.host}:${gateway?.grpc_port}`;
  const options = `--connect ${address}${token === "" ? "" : CREDENTIAL_OPTIONS}`;
  const command = createElement("code", "", `twofold transaction abort ${attempt} ${options}`);
  const coordinator = `coordinator-${attempt.split(".")[0]}`;
  const awaitedShards = transaction?.awaited_shards.join(", ");
  const adviceByState = {
    IDLE:
      transaction?.idle_ms > STUCK_AGE_MS
        ? [`Its client has been silent for ${formatDuration(transaction.idle_ms)}. Wait for its lease to end, or run`, command]
        : ["Its client keeps it open. To end it, run", command],
    RUNNING: [`It waits for ${awaitedShards || "a shard"}. To end it, run`, command],
    DECIDING: [`Its commit is being logged. Check the replicas of ${coordinator}.`],
    COMMITTING: [`It has committed, and ends once ${awaitedShards || "every shard"} answers.`],
  };
  const unlistedAdvice = unansweredShards.includes(coordinator)
    ? `It ends once ${coordinator} answers.`
    : `It has ended on its coordinator, and its shards have yet to apply that. Check the replicas of ${unansweredShards.join(", ") || "this shard"}.`;
  return createElement("p", "advice", adviceByState[transaction?.state] ?? unlistedAdvice);
}

const isBlocking = (lock) => lock.waiter_count > 0 || lock.refusal_count > 0;
const isStuck = (lock) => isBlocking(lock) && lock.longest_hold_ms > STUCK_AGE_MS;
const isSaturated = (lock) =>
  !isStuck(lock) && (lock.refusal_count >= SATURATED_REFUSAL_COUNT || lock.waiters.some((waiter) => waiter.duration_ms > STUCK_AGE_MS));
const SATURATION_ADVICE = "Requests arrive faster than its holders release it. Shorten these transactions, spread them over more keys, or use row.add.";

function renderInspection(inspection, status) {
  const transactions = new Map(inspection.transactions.map((open) => [open.attempt, open]));
  const isNotable = (entry) => entry.age_ms > NOTABLE_AGE_MS;
  const createId = (id) => createElement("span", id ? "id" : "", id);
  const createRequest = ({ attempt, mode, duration_ms }, isHolder) =>
    createElement(
      "div",
      "request",
      createElement("p", "", createId(transactions.get(attempt)?.id)),
      createElement("p", "note", `attempt ${attempt}, ${mode.toLowerCase()}, ${formatDuration(duration_ms)}`),
      isHolder && duration_ms > STUCK_AGE_MS ? createAdvice(attempt, transactions.get(attempt), status, inspection.unanswered_shards) : [],
    );
  const listRequests = (requests, totalCount, areHolders) => [
    ...requests.map((request) => createRequest(request, areHolders)),
    totalCount > requests.length ? `and ${formatCount(totalCount - requests.length)} more` : "",
  ];
  const listWaiters = (lock) => [
    ...(lock.waiter_count > 0 ? [createElement("p", "", `${formatCount(lock.waiter_count)} waiting`)] : []),
    ...(lock.refusal_count > 0 ? [createElement("p", "bad", `${formatCount(lock.refusal_count)} attempt(s) refused or timed out`)] : []),
    ...(isSaturated(lock) ? [createElement("p", "advice", SATURATION_ADVICE)] : []),
    ...listRequests(lock.waiters, lock.waiter_count, false),
  ];
  const describeAwaited = ({ attempt, leader_attempt: leader, awaited_shards: shards }) => {
    const hasRequest = (requests, requester) => requests.some((request) => request.attempt === requester);
    const lock =
      inspection.locks.find(({ waiters }) => hasRequest(waiters, leader ?? attempt)) ??
      inspection.locks.find((candidate) => isBlocking(candidate) && hasRequest(candidate.holders, leader));
    return [lock?.key, leader && `behind attempt ${leader}`, ...shards].filter(Boolean).join(", ") || null;
  };
  const renderList = (id, headings, entries, createRow) => renderTable(id, headings, entries.map(createRow), entries.length >= MAX_LIST_LENGTH);

  renderList(
    "locks",
    ["Key", "Shard", "Holders", "Waiters"],
    inspection.locks.filter((lock) => isBlocking(lock) || lock.longest_hold_ms > NOTABLE_AGE_MS),
    (lock) => [lock.key, lock.shard, listRequests(lock.holders, lock.holder_count, true), listWaiters(lock)],
  );
  renderList(
    "transactions",
    ["Id", "Attempt", "State", "Age", "Awaits"],
    inspection.transactions.filter(isNotable),
    (open) => [createId(open.id), open.attempt, open.state, formatDuration(open.age_ms), describeAwaited(open)],
  );
  renderList(
    "in-doubt",
    ["Id", "Attempt", "Shard", "Age"],
    inspection.in_doubt.filter(isNotable),
    ({ attempt, shard, age_ms }) => [createId(transactions.get(attempt)?.id), attempt, shard, formatDuration(age_ms)],
  );
  renderList(
    "hot-keys",
    ["Key", "Shard", "Waits", "Locks (estimate)"],
    inspection.hot_keys,
    (key) => [key.key, key.shard, formatCount(key.wait_count), formatCount(key.lock_count)],
  );
  renderList(
    "deadlocks",
    ["Ago", "Id", "Cause"],
    inspection.deadlocks,
    (deadlock) => [formatDuration(deadlock.age_ms), createId(deadlock.id), deadlock.message],
  );
}

/** Sets the header. `state` is "good", "bad" or "note". */
function renderSummary(text, state, isStale) {
  const summary = getElement("summary");
  if (summary.textContent !== text) {
    summary.textContent = text;
  }
  summary.className = state;
  getElement("content").classList.toggle("stale", isStale);
}

function summarizeCluster(status, inspection) {
  const upCount = status.nodes.filter((node) => node.reachable).length;
  const ledCount = status.shards.filter((shard) => shard.leader !== null).length;
  const failureShare = computeFailureShare();
  const problems = [
    [failureShare < NOTABLE_FAILURE_SHARE ? 0 : Math.round(100 * failureShare), "% of the latest requests were refused or timed out"],
    [inspection.locks.filter(isStuck).length, " stuck lock(s)"],
    [inspection.locks.filter(isSaturated).length, " saturated lock(s)"],
    [status.databases.filter((database) => !database.serving && isReported(database, status)).length, " database(s) unavailable"],
    [status.databases.filter((database) => database.serving && database.problem !== null).length, " database(s) with a problem"],
    [status.shards.filter((shard) => shard.lacks_database).length, " shard(s) cannot use their database"],
    [status.nodes.filter((node) => node.warnings.length > 0).length, " node(s) with a warning"],
    [inspection.unanswered_shards.length, " shard(s) did not answer and are missing from the lists"],
    [inspection.index_builds.filter((build) => build.problem !== null).length, " blocked index build(s)"],
  ]
    .filter(([count]) => count > 0)
    .map(([count, text]) => count + text)
    .concat(status.nodes.filter((node) => node.slow).map((node) => `${node.name} is slow`));
  const buildCount = inspection.index_builds.filter((build) => build.problem === null).length;
  const builds = buildCount > 0 ? [`${buildCount} index build(s)`] : [];
  const isHealthy = status.healthy && upCount === status.nodes.length && problems.length === 0 && !hasArchiveProblem();
  const healthyState = isArchivePending() ? "note" : "good";
  renderSummary(
    [`${upCount} of ${status.nodes.length} nodes up, ${ledCount} of ${status.shards.length} shards have a leader`, ...problems, ...summarizeArchive(), ...builds].join("; "),
    isHealthy ? healthyState : "bad",
    false,
  );
}

async function fetchJson(path) {
  const headers = token === "" ? {} : { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("the node does not answer");
  });
  const body = await response.json();
  getElement("login").hidden = response.status !== 401;
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return body;
}

/** The archive's status needs the metadata shard, so the page does not wait for it. */
async function refreshArchive() {
  archive = await fetchJson("v1/archive").catch((error) => ({ problem: error.message }));
  if (shownData !== null && !getElement("pause").checked) {
    summarizeCluster(shownData.status, shownData.inspection);
    renderMaintenance(shownData.status, shownData.inspection);
  }
}

async function refreshPage() {
  try {
    const status = await fetchJson("v1/status");
    const inspection = await fetchJson("v1/inspection");
    refreshArchive();
    if (getElement("pause").checked) {
      return;
    }
    renderTraffic(inspection.traffic, status.nodes);
    summarizeCluster(status, inspection);
    renderWarnings(status);
    renderShards(status);
    renderDatabases(status);
    renderMaintenance(status, inspection);
    renderInspection(inspection, status);
    getElement("content").hidden = false;
    lastRefreshTimeMs = Date.now();
    shownData = { status, inspection };
  } catch (error) {
    shownData = null;
    const age = lastRefreshTimeMs === null ? "" : `. The data below is ${formatDuration(Date.now() - lastRefreshTimeMs)} old`;
    renderSummary(`No current data from this node: ${error.message}${age}`, "bad", true);
  }
}

function explainOutcome(reply) {
  if (reply.status === "COMMITTED") {
    return reply.commit_time ? `at ${reply.commit_time}` : "";
  }
  if (reply.status !== "UNDECIDED") {
    return reply.error?.message ?? "";
  }
  return reply.running
    ? "An attempt is running."
    : "No attempt is running, and no outcome is stored. A read-only or refused request stores none. `twofold transaction resolve` aborts the id for good.";
}

async function lookUpOutcome(id) {
  const answer = await fetchJson(`v1/outcomes?id=${encodeURIComponent(id)}`).then(
    (reply) => [createElement("strong", "", reply.status), ` ${explainOutcome(reply)}`],
    (error) => createElement("span", "bad", `no answer: ${error.message}`),
  );
  return createElement("p", "", '"', createElement("span", "id", id), '": ', answer);
}

getElement("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const output = getElement("outcome");
  const id = getElement("lookup-id").value;
  // Surrounding whitespace is valid in an id, but usually comes from copying one.
  const ids = [...new Set([id.trim() || id, id])];
  const warnings = ids.length > 1 ? [createElement("p", "bad", "The id starts or ends with whitespace, which makes it another id. Both were looked up.")] : [];
  output.replaceChildren();
  const lookupNumber = ++latestLookupNumber;
  const outcomes = await Promise.all(ids.map(lookUpOutcome));
  if (lookupNumber === latestLookupNumber) {
    output.replaceChildren(...warnings, ...outcomes);
  }
});

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
  refreshPage();
});

getElement("pause").addEventListener("change", ({ target }) => {
  shownData = null;
  renderSummary(target.checked ? `Paused at ${new Date().toLocaleTimeString()}: the cluster's present state is unknown` : "Loading", "note", true);
});

while (true) {
  if (!getElement("pause").checked && !document.hidden && (getElement("login").hidden || token !== "")) {
    await refreshPage();
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
