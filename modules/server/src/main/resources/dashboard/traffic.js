// Turns the nodes' cumulative counters into rates, latencies and charts.
import { formatCount, formatDuration, formatRate, getElement, renderChildren, renderTable } from "./elements.js";

const CHART_PERIOD_MS = 120_000;
const WINDOW_MS = 30_000;
const ENOUGH_LATENCY_SAMPLES = 1000;
const ENOUGH_REPLIES = 20;

/** The polls of the last WINDOW_MS and the one before them, newest first. */
const polls = [];
const chartPoints = { commit: [], latency: [] };

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const countSamples = (buckets) => Math.max(0, ...buckets.values());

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

/** Returns the increases over the shortest recent period that satisfies `isEnough`, or else the longest. */
function findRecentIncreases(field, isEnough) {
  const [latest, ...earlier] = polls;
  const periods = earlier.map((poll) => ({
    durationMs: Math.round(latest.timeMs - poll.timeMs),
    increases: sumIncreases(latest.traffic, poll.traffic, field),
  }));
  return periods.find(({ increases }) => isEnough(increases)) ?? periods.at(-1);
}

/** Returns the upper bound of the bucket that holds a quantile, or null without samples. */
function findQuantileMs(buckets, quantile) {
  const sorted = [...buckets].sort(([left], [right]) => left - right);
  const total = sorted.at(-1)?.[1] ?? 0;
  return total === 0 ? null : sorted.find(([, count]) => count >= quantile * total)[0] / 1000;
}

function renderChart(name, value, format) {
  const nowMs = polls[0].timeMs;
  const points = [...chartPoints[name], { timeMs: nowMs, value }].filter((point) => point.value !== null && nowMs - point.timeMs <= CHART_PERIOD_MS);
  chartPoints[name] = points;
  const maximum = Math.max(1, ...points.map((point) => point.value));
  const coordinates = points.map((point) => `${300 - (300 * (nowMs - point.timeMs)) / CHART_PERIOD_MS},${59 - (58 * point.value) / maximum}`);
  getElement(`${name}-chart`).firstElementChild.setAttribute("points", coordinates.join(" "));
  renderChildren(`${name}-maximum`, format(maximum));
}

function renderLatency() {
  const { durationMs, increases } = findRecentIncreases("latency_buckets", (buckets) => countSamples(buckets) >= ENOUGH_LATENCY_SAMPLES);
  const tailMs = findQuantileMs(increases, 0.99);
  const basis = `${formatCount(countSamples(increases))} requests timed in the last ${formatDuration(durationMs)}`;
  renderChildren("latency", tailMs === null ? "No replies" : `≤ ${formatDuration(tailMs)}`);
  renderChildren("latency-note", tailMs === null ? basis : `Median ≤ ${formatDuration(findQuantileMs(increases, 0.5))}; ${basis}`);
  renderChart("latency", tailMs, formatDuration);
}

function renderReplies(traffic) {
  const { durationMs, increases } = findRecentIncreases("replies", () => true);
  const getRate = (name) => ((increases.get(name) ?? 0) * 1000) / durationMs;
  renderChildren("commit-rate", formatRate(getRate("COMMITTED")));
  renderChart("commit", getRate("COMMITTED"), (rate) => `${formatRate(rate)}/s`);

  const totals = sumIncreases(traffic, traffic.map(({ node }) => ({ node, replies: {} })), "replies");
  const refusals = [...totals].filter(([name]) => name.includes("/"));
  refusals.sort(([leftName, left], [rightName, right]) => getRate(rightName) - getRate(leftName) || right - left);
  renderTable(
    "refusals",
    ["Status/code", "Per second", "Total"],
    refusals.map(([name, total]) => [name, formatRate(getRate(name)), formatCount(total)]),
  );
}

export function renderTraffic(traffic, nodes) {
  const missingNames = nodes.filter(({ name, roles }) => roles.includes("coordinator") && !traffic.some(({ node }) => node === name)).map(({ name }) => name);
  renderChildren("refusals-note", missingNames.length > 0 ? `The counts omit ${missingNames.join(", ")}, which did not answer.` : []);
  const timeMs = performance.now();
  polls.unshift({ traffic, timeMs });
  polls.splice(polls.filter((poll) => timeMs - poll.timeMs < WINDOW_MS).length + 1);
  if (polls.length > 1) {
    renderReplies(traffic);
    renderLatency();
  }
}

/** Returns the share of the latest replies that were RETRY or UNKNOWN. */
export function computeFailureShare() {
  const replies = [...(findRecentIncreases("replies", (counts) => sum([...counts.values()]) >= ENOUGH_REPLIES)?.increases ?? [])];
  const failures = replies.filter(([name]) => /^(RETRY|UNKNOWN)/.test(name));
  return sum(failures.map(([, count]) => count)) / Math.max(1, sum(replies.map(([, count]) => count)));
}
