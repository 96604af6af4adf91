// Polls /v1/status and /v1/inspection. Keys and ids are users' text, so they only ever become text
// nodes.
const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;
const NOTABLE_AGE_MS = 100;
const WRAPPING_COLUMNS = new Set(["Key", "Id", "Cause", "Problem", "Awaits", "Holders", "Waiters", "Replicas (filled: leader)"]);

const commitRates = [];
const tailLatencies = [];
let previousSample = null;
let token = "";

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatDuration = (ms) => (ms < 10_000 ? `${ms} ms` : `${Math.floor(ms / 1000)} s`);
const formatRate = (rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate));

/** Shows control and bidirectional characters as escapes, so that they cannot disguise a key. */
function escapeInvisible(text) {
  return text.replace(/[\p{Cc}\p{Cf}]/gu, (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`);
}

/** Shortens a long word in the middle, so that one key cannot crowd out the other entries. */
function shortenWords(text) {
  return text.replace(/(\S{60})\S{10,}(\S{20})/gu, "$1…$2");
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  const toContent = (child) => (child instanceof Node ? child : shortenWords(escapeInvisible(String(child ?? "-"))));
  element.append(...children.flat().map(toContent));
  return element;
}

function renderTable(id, headings, rows) {
  const createCell = (cell, index) => createElement("td", WRAPPING_COLUMNS.has(headings[index]) ? "wrap" : "", cell);
  const table = createElement(
    "table",
    "",
    createElement("tr", "", headings.map((heading) => createElement("th", "", heading))),
    rows.map((row) => createElement("tr", "", row.map(createCell))),
  );
  getElement(id).replaceChildren(rows.length > 0 ? table : createElement("p", "note", "None"));
}

function renderChart(id, history, value) {
  history.push(value);
  history.splice(0, history.length - HISTORY_LENGTH);
  const maximum = Math.max(...history, 1);
  const computeX = (index) => 300 - ((history.length - 1 - index) * 300) / (HISTORY_LENGTH - 1);
  const points = history.map((point, index) => `${computeX(index)},${58 - (56 * point) / maximum}`);
  getElement(id).firstElementChild.setAttribute("points", points.join(" "));
}

/** Sums how much each node's counters grew. A node that restarted or just appeared adds nothing. */
function sumIncreases(traffic, previousTraffic, field) {
  const sums = new Map();
  for (const node of traffic) {
    const previous = previousTraffic.find((candidate) => candidate.node === node.node) ?? node;
    for (const [name, count] of Object.entries(node[field])) {
      sums.set(name, (sums.get(name) ?? 0) + Math.max(0, count - (previous[field][name] ?? 0)));
    }
  }
  return sums;
}

/** Returns the upper bound of the bucket that holds a quantile, or null without samples. */
function findQuantileMs(buckets, quantile) {
  const sorted = [...buckets].sort(([left], [right]) => left - right);
  const total = sorted.at(-1)?.[1] ?? 0;
  return total === 0 ? null : sorted.find(([, count]) => count >= quantile * total)[0] / 1000;
}

function renderTraffic(traffic) {
  const sample = { traffic, timeMs: performance.now() };
  const previous = previousSample;
  previousSample = sample;
  if (previous === null) {
    return;
  }
  const seconds = (sample.timeMs - previous.timeMs) / 1000;
  const replies = sumIncreases(traffic, previous.traffic, "replies");
  const commitRate = (replies.get("COMMITTED") ?? 0) / seconds;
  getElement("commit-rate").textContent = formatRate(commitRate);
  renderChart("commit-chart", commitRates, commitRate);

  const buckets = sumIncreases(traffic, previous.traffic, "latency_buckets");
  const tailMs = findQuantileMs(buckets, 0.99);
  getElement("latency").textContent = tailMs === null ? "-" : `≤ ${formatDuration(tailMs)}`;
  getElement("latency-note").textContent =
    tailMs === null ? "No sampled request" : `Median ≤ ${formatDuration(findQuantileMs(buckets, 0.5))}, inside the cluster`;
  renderChart("latency-chart", tailLatencies, tailMs ?? 0);

  const totals = sumIncreases(traffic, traffic.map(({ node }) => ({ node, replies: {} })), "replies");
  const refusals = [...totals].filter(([name]) => name.includes("/"));
  refusals.sort(([leftName, left], [rightName, right]) => replies.get(rightName) - replies.get(leftName) || right - left);
  renderTable(
    "refusals",
    ["Status/code", "Per second", "Total"],
    refusals.map(([name, total]) => [name, formatRate(replies.get(name) / seconds), formatCount(total)]),
  );
}

function createShardBadge(shard, nodeName) {
  const state = shard.leader === null ? "bad" : shard.leader === nodeName ? "leader" : "";
  const [role, index] = shard.shard.split("-");
  const badge = createElement("span", `shard ${state}`, role[0] + index);
  badge.title = `${shard.shard}, ${shard.leader === null ? "no leader" : `led by ${shard.leader}`}`;
  return badge;
}

function renderShards(status) {
  const warnings = status.shards.flatMap(({ shard, warnings }) => warnings.map((text) => `${shard}: ${text}`));
  getElement("warnings").replaceChildren(...warnings.map((text) => createElement("p", "bad", text)));
  renderTable(
    "shards",
    ["Node", "State", "Replicas (filled: leader)"],
    status.nodes.map((node) => [
      node.name,
      node.reachable ? "up" : createElement("span", "bad", "unreachable"),
      status.shards.filter((shard) => shard.replicas.includes(node.name)).map((shard) => createShardBadge(shard, node.name)),
    ]),
  );
}

function renderDatabases(databases) {
  getElement("database-section").hidden = databases.length === 0;
  renderTable(
    "databases",
    ["Database", "State", "Unflushed", "Flush lag", "Problem"],
    databases.map((database) => [
      database.name,
      database.serving ? "up" : createElement("span", "bad", "unavailable"),
      formatCount(database.unflushed_count),
      formatDuration(database.flush_lag_ms),
      database.problem,
    ]),
  );
}

function renderInspection(inspection) {
  const transactions = new Map(inspection.transactions.map((open) => [open.attempt, open]));
  const isNotable = (entry) => entry.age_ms > NOTABLE_AGE_MS;
  const describeRequest = ({ attempt, mode, duration_ms }) =>
    `${transactions.get(attempt)?.id ?? "attempt"} (${attempt}), ${mode.toLowerCase()}, ${formatDuration(duration_ms)}`;
  const listRequests = (requests, totalCount) =>
    requests
      .map(describeRequest)
      .concat(totalCount > requests.length ? [`and ${totalCount - requests.length} more`] : [])
      .map((line) => createElement("div", "", line));

  renderTable(
    "locks",
    ["Key", "Shard", "Holders", "Waiters"],
    inspection.locks
      .filter((lock) => lock.waiter_count > 0 || lock.longest_hold_ms > NOTABLE_AGE_MS)
      .map((lock) => [lock.key, lock.shard, listRequests(lock.holders, lock.holder_count), listRequests(lock.waiters, lock.waiter_count)]),
  );
  renderTable(
    "transactions",
    ["Id", "Attempt", "State", "Age", "Awaits"],
    inspection.transactions
      .filter(isNotable)
      .map((open) => [open.id, open.attempt, open.state, formatDuration(open.age_ms), open.awaited_shards.join(", ") || null]),
  );
  renderTable(
    "in-doubt",
    ["Id", "Attempt", "Shard", "Age"],
    inspection.in_doubt
      .filter(isNotable)
      .map(({ attempt, shard, age_ms }) => [transactions.get(attempt)?.id, attempt, shard, formatDuration(age_ms)]),
  );
  renderTable(
    "hot-keys",
    ["Key", "Shard", "Waits", "Locks (estimate)"],
    inspection.hot_keys.map((key) => [key.key, key.shard, formatCount(key.wait_count), formatCount(key.lock_count)]),
  );
  renderTable(
    "deadlocks",
    ["Ago", "Id", "Cause"],
    inspection.deadlocks.map((deadlock) => [formatDuration(deadlock.age_ms), deadlock.id, deadlock.message]),
  );
}

function renderSummary(text, isBad) {
  getElement("summary").textContent = text;
  getElement("summary").classList.toggle("bad", isBad);
}

function summarize(status, inspection) {
  const upCount = status.nodes.filter((node) => node.reachable).length;
  const ledCount = status.shards.filter((shard) => shard.leader !== null).length;
  const unansweredCount = inspection.unanswered_shards.length;
  renderSummary(
    `${upCount} of ${status.nodes.length} nodes up, ${ledCount} of ${status.shards.length} shards have a leader` +
      (unansweredCount > 0 ? `; the lists lack ${unansweredCount} shards that did not answer` : ""),
    !status.healthy || upCount < status.nodes.length || unansweredCount > 0,
  );
}

async function fetchJson(path) {
  const headers = token === "" ? {} : { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  getElement("login").hidden = response.status !== 401;
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return body;
}

async function refresh() {
  try {
    const status = await fetchJson("v1/status");
    const inspection = await fetchJson("v1/inspection");
    summarize(status, inspection);
    renderTraffic(inspection.traffic);
    renderShards(status);
    renderDatabases(status.databases);
    renderInspection(inspection);
    getElement("content").hidden = false;
    getElement("content").classList.remove("stale");
  } catch (error) {
    renderSummary(`No current data from this node: ${error.message}`, true);
    getElement("content").classList.add("stale");
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
  refresh();
});

while (true) {
  if (!getElement("pause").checked && !document.hidden && (getElement("login").hidden || token !== "")) {
    await refresh();
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
