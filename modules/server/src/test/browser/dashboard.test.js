// Drives the dashboard of the running cluster at TWOFOLD_URL in Chromium. bin/test-release runs it.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { after, afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

const { TWOFOLD_URL: url, SCREENSHOT_DIRECTORY: screenshotDirectory } = process.env;
const HOSTILE_TEXT = `<img src=x onerror="document.title='run'">\u202e</td><script>`;

const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });
after(() => browser.close());
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

async function post(path, body) {
  const response = await fetch(url + path, { method: "POST", body: JSON.stringify(body) });
  return response.json();
}

/** Starts an interactive transaction that locks one document. */
async function holdDocument(name, key) {
  const id = `${name}${HOSTILE_TEXT}@${Date.now()}`;
  const { handle } = await post("/v1/transactions/begin", { id, lease_ms: 60_000 });
  const reply = await post("/v1/transactions/execute", { handle, step: 1, operations: [createLock(key)] });
  assert.equal(reply.status, "ACTIVE");
  return handle;
}

/** Runs `operations` in an interactive transaction, which is rolled back when the test `context` ends. */
async function beginTransaction(context, operations) {
  const { handle } = await post("/v1/transactions/begin", { id: randomUUID(), lease_ms: 60_000 });
  context.after(() => post("/v1/transactions/rollback", { handle }));
  const reply = await post("/v1/transactions/execute", { handle, step: 1, operations });
  assert.equal(reply.status, "ACTIVE", reply.error?.message);
  return handle;
}

const createLock = (key) => ({ op: "document.get", collection: "browser", key, for_update: true });

/** Opens the dashboard. `edits` maps a path to a function that changes its JSON response in place. */
async function openDashboard(edits = {}) {
  const page = await browser.newPage({ permissions: ["clipboard-read"] });
  for (const [path, edit] of Object.entries(edits)) {
    const json = await (await fetch(url + path)).json();
    edit(json);
    await page.route(`**${path}`, (route) => route.fulfill({ json }));
  }
  await page.goto(url);
  await page.getByText("shards have a leader").waitFor();
  return page;
}

test("hostile keys and ids appear as text in every list", async () => {
  await post("/v1/collections", { name: "browser" });
  await post("/v1/tables", { name: "browser", partition_key: ["id"], columns: [{ name: "id", type: "string" }] });
  const keys = [HOSTILE_TEXT + "W".repeat(500), HOSTILE_TEXT];
  const cycle = [await holdDocument("left", keys[0]), await holdDocument("right", keys[1])];
  await Promise.all(
    cycle.map((handle, index) => post("/v1/transactions/commit", { handle, operations: [createLock(keys[1 - index])] })),
  );
  const holder = await holdDocument("holder", keys[0]);
  const waiter = post("/v1/transactions", {
    id: `waiter${HOSTILE_TEXT}@${Date.now()}`,
    timeout_ms: 60_000,
    operations: [{ op: "row.put", table: "browser", key: { id: HOSTILE_TEXT } }, createLock(keys[0])],
  });

  const page = await browser.newPage({ viewport: { width: 1300, height: 900 } });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  await page.goto(url);
  for (const list of ["locks", "transactions", "in-doubt", "hot-keys", "deadlocks"]) {
    await page.locator(`#${list}`).getByText("<img src=x").first().waitFor();
  }
  await page.locator("#locks code").first().waitFor();
  await page.locator("#refusals").getByText("RETRY/DEADLOCK").waitFor();

  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), "Twofold");
  assert.equal(await page.locator("#locks .escape").first().getAttribute("data-escape"), "\\u202e");
  assert.deepEqual(errors, []);
  await page.screenshot({ path: `${screenshotDirectory}/desktop.png`, fullPage: true });
  await page.setViewportSize({ width: 390, height: 800 });
  await page.emulateMedia({ colorScheme: "dark" });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  const listClipped = (elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.textContent);
  assert.deepEqual(await page.locator("section, .list, #shards, td").evaluateAll(listClipped), []);
  await page.screenshot({ path: `${screenshotDirectory}/phone.png`, fullPage: true });

  await post("/v1/transactions/rollback", { handle: holder });
  assert.equal((await waiter).status, "COMMITTED");
  await page.locator("#in-doubt").getByText("None").waitFor();
});

test("the page says so when its node stops answering", async () => {
  const page = await browser.newPage();
  await page.goto(url);
  await page.getByText("shards have a leader").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await page.getByText(/No current data.*does not answer.*data below is .* old/).waitFor();
});

/** Opens the dashboard of a node that seems to require a token, and enters that token. */
async function signIn(page) {
  await page.route("**/v1/**", (route) =>
    route.request().headers().authorization === "Bearer example"
      ? route.continue()
      : route.fulfill({ status: 401, json: { error: { message: "a token is required" } } }),
  );
  await page.goto(url);
  await page.getByLabel("Access token").fill("example");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("shards have a leader").waitFor();
}

test("the page asks for a token after a 401, and then sends it", async () => signIn(await browser.newPage()));

test("an id's outcome is looked up without changing it", async () => {
  const id = `a&b=c +#%/é@${Date.now()}`;
  const page = await openDashboard();
  await page.getByLabel("Transaction id").fill(id);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.locator("#outcome").getByText("UNDECIDED No attempt is running").waitFor();

  await post("/v1/transactions", { id, operations: [{ op: "row.put", table: "browser", key: { id: "lookup" } }] });
  await page.getByRole("button", { name: "Look up" }).click();
  await page.locator("#outcome").getByText(/COMMITTED at \d{4}-/).waitFor();
});

test("an id with surrounding whitespace is also looked up without it", async () => {
  const id = `order@${Date.now()}`;
  await post("/v1/transactions", { id, operations: [{ op: "row.put", table: "browser", key: { id: "lookup" } }] });
  const page = await openDashboard();
  await page.getByLabel("Transaction id").fill(` ${id} `);
  await page.getByRole("button", { name: "Look up" }).click();

  await page.locator("#outcome").getByText(`"${id}": COMMITTED`).waitFor();
  await page.locator("#outcome .bad").getByText("whitespace").waitFor();
});

test("one timeout at low traffic shows in the latency, the chart's scale and the header", async () => {
  const holder = await holdDocument("slow", "slow");
  const page = await openDashboard();
  await page.locator("#summary.good").waitFor();

  await post("/v1/transactions", { id: `timeout@${Date.now()}`, timeout_ms: 1100, operations: [{ op: "document.put", collection: "browser", key: "slow", value: {} }] });

  await page.locator("#latency").getByText(/≤ \d+\ss/).waitFor();
  await page.locator("#latency-maximum").getByText(/\d+\ss/).waitFor();
  await page.locator("#latency-note").getByText("; 1 requests timed").waitFor();
  await page.locator("#summary.bad").getByText("100% of the latest requests").waitFor();
  await post("/v1/transactions/rollback", { handle: holder });
});

test("a paused page does not claim that the cluster is healthy", async () => {
  const page = await openDashboard();
  await page.getByLabel("Pause updates").check();
  await page.locator("#summary.note").getByText("present state is unknown").waitFor();
  await page.getByLabel("Pause updates").uncheck();
  await page.locator("#summary.good").waitFor();
});

test("a stuck lock has a command, and its long id is copied whole after a refresh", async () => {
  const name = `two  spaces-${"0123456789".repeat(4)}`;
  const holder = await holdDocument(name, "stuck");
  const { transactions } = await (await fetch(`${url}/v1/inspection`)).json();
  const { id, attempt } = transactions.find((open) => open.id?.startsWith(name));
  const page = await openDashboard();
  await page.locator("#locks code").getByText(`twofold transaction abort ${attempt} --connect 127.0.0.1:`).waitFor();

  await page.locator("#locks .id").click();
  await page.waitForResponse("**/v1/inspection");
  await page.locator("#locks.frozen").waitFor();
  await page.keyboard.press("ControlOrMeta+c");

  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), id);
  await post("/v1/transactions/rollback", { handle: holder });
});

test("a list that is cut says so", async () => {
  const holders = await Promise.all(Array.from({ length: 60 }, (_, index) => holdDocument(`many-${index}`, `many-${index}`)));
  const page = await openDashboard();
  await page.locator("#locks").getByText("Only the first 50 are listed").waitFor();
  await Promise.all(holders.map((handle) => post("/v1/transactions/rollback", { handle })));
});

test("an outage names the node to start, each warning once, beside a legend", async () => {
  const page = await openDashboard({
    "/v1/status": (status) => {
      status.nodes.find((node) => node.name === "row-node-0").reachable = false;
      for (const shard of status.shards.filter(({ shard }) => shard.startsWith("row"))) {
        Object.assign(shard, { leader: null, warnings: ["too few replicas"] });
      }
    },
  });

  const [nodeWarning, ...shardWarnings] = await page.locator("#warnings p").allTextContents();
  assert.match(nodeWarning, /^row-node-0 is unreachable: start it/);
  assert.match(shardWarnings.join("\n"), /^row-0 and \d+ more: too few replicas$/);
  await page.locator("#summary.bad").waitFor();
  await page.locator("#legend").getByText("shard without a leader").waitFor();
});

const createRowPut = (table, line) => ({ op: "row.put", table, key: { id: "a", line } });
const STUCK_LOCKS = [
  { table: "held_row", holderOperations: [createRowPut("held_row", 599)], expectedKey: "line=599" },
  { table: "held_range", holderOperations: [{ op: "row.scan", table: "held_range", limit: 10 }], expectedKey: "table held_range" },
  { table: "held_rows", holderOperations: Array.from({ length: 600 }, (_, line) => createRowPut("held_rows", line)), expectedKey: "line=599" },
];

for (const { table, holderOperations, expectedKey } of STUCK_LOCKS) {
  test(`a lock in ${table} that has refused a writer is stuck without a waiter`, async (context) => {
    const columns = [{ name: "id", type: "string" }, { name: "line", type: "int64" }];
    await post("/v1/tables", { name: table, partition_key: ["id"], clustering_key: ["line"], columns });
    await beginTransaction(context, holderOperations);
    const reply = await post("/v1/transactions", { id: randomUUID(), timeout_ms: 50, operations: [createRowPut(table, 599)] });
    // On busy cores the short timeout can pass before the request reaches the lock.
    await post("/v1/transactions", { id: randomUUID(), timeout_ms: 1100, operations: [createRowPut(table, 599)] });
    assert.notEqual(reply.status, "COMMITTED");

    const page = await openDashboard();
    await page.locator("#summary.bad").getByText("1 stuck lock(s)").waitFor();
    const firstRow = page.locator("#locks tr").nth(1);
    await firstRow.getByText(expectedKey).waitFor();
    await firstRow.getByText("attempt(s) refused or timed out").waitFor();
    await firstRow.getByText("Its client has been silent for").waitFor();
  });
}

test("60 one-shot writers of a held document are 60 waiters", async (context) => {
  const handle = await beginTransaction(context, [createLock("grouped")]);
  const operations = [{ op: "document.put", collection: "browser", key: "grouped", value: {} }];
  const replies = Array.from({ length: 60 }, () => post("/v1/transactions", { id: randomUUID(), timeout_ms: 60_000, operations }));
  const page = await openDashboard();
  await page.locator("#locks").getByText("60 waiting").waitFor();
  await post("/v1/transactions/rollback", { handle });
  await Promise.all(replies);
});

test("an abandon leaves the header of a quiet cluster green", async (context) => {
  const page = await openDashboard();
  const handle = await beginTransaction(context, [createLock("abandoned")]);
  assert.equal((await post("/v1/transactions/abandon", { handle })).error.code, "ROLLED_BACK");

  // This lock is listed only by a poll that follows the abandon.
  await beginTransaction(context, [createLock("after-abandon")]);
  await page.locator("#locks").getByText("after-abandon").waitFor();
  assert.doesNotMatch(await page.locator("#summary").innerText(), /refused/);
  await page.locator("#summary.good").waitFor();
});

test("a database outage marks its shards, and a database without leaders has an unknown state", async () => {
  const page = await openDashboard({
    "/v1/status": (status) => {
      status.databases = ["postgresql://db", "mongodb://db"].map((name) => ({ name, serving: false, problem: "down", unflushed_count: 1, flush_lag_ms: 20_000 }));
      Object.assign(status.shards.find(({ shard }) => shard === "document-0"), { database: "mongodb://db", lacks_database: true });
    },
  });

  await page.locator("#summary.bad").getByText("1 shard(s) cannot use their database").waitFor();
  assert.deepEqual(await page.locator("#shards .leader.no-database").allTextContents(), ["d0"]);
  assert.deepEqual(await page.locator('#databases [data-heading="State"]').allTextContents(), ["unknown", "unavailable"]);
  await page.locator("#legend").getByText("shard without its database").waitFor();
});

test("a problem of a database that still serves turns the header red", async () => {
  const page = await openDashboard({
    "/v1/status": (status) => {
      status.databases = [{ name: "postgresql://db", serving: true, problem: "flushes fail", unflushed_count: 1, flush_lag_ms: 20_000 }];
    },
  });

  await page.locator("#summary.bad").getByText("1 database(s) with a problem").waitFor();
});

test("the abort command has brackets around an IPv6 host", async (context) => {
  await beginTransaction(context, [createLock("ipv6")]);
  await post("/v1/transactions", { id: randomUUID(), timeout_ms: 1200, operations: [createLock("ipv6")] });
  const page = await openDashboard({ "/v1/status": (status) => status.nodes.forEach((node) => (node.host = "::1")) });

  assert.match(await page.locator("#locks code").textContent(), / --connect '\[::1\]:\d+'$/);
});

test("a deadlock shows both of its keys of 128 bytes", async (context) => {
  const keys = ["W".repeat(128), "M".repeat(128)];
  const cycle = await Promise.all(keys.map((key) => beginTransaction(context, [createLock(key)])));
  await Promise.all(cycle.map((handle, index) => post("/v1/transactions/commit", { handle, operations: [createLock(keys[1 - index])] })));

  const page = await openDashboard();
  const cause = page.locator("#deadlocks").getByText(keys[0]).filter({ hasText: keys[1] });
  for (const width of [1100, 390]) {
    await page.setViewportSize({ width, height: 900 });
    const hiddenPixels = await cause.evaluateAll(
      ([element]) => element.scrollHeight - Math.min(element.clientHeight, element.closest(".list").clientHeight),
    );
    assert.equal(hiddenPixels, 0);
  }
});

test("each queued writer names its key, whose joined emoji stays whole", async (context) => {
  const key = "\u{1f469}\u200d\u{1f692}";
  await beginTransaction(context, [createLock(key)]);
  const ids = Array.from({ length: 8 }, () => randomUUID());
  for (const id of ids) {
    post("/v1/transactions", { id, timeout_ms: 60_000, operations: [{ op: "document.put", collection: "browser", key, value: 1 }] });
  }
  const page = await openDashboard();
  for (const id of ids) {
    const row = page.locator("#transactions tr", { hasText: id }).filter({ hasText: key });
    await row.waitFor();
    assert.equal(await row.locator(".escape").count(), 0);
  }
});

test("a key keeps its repeated spaces", async (context) => {
  await beginTransaction(context, [createLock("a  b")]);
  const page = await openDashboard();
  await page.locator("#locks").getByText("'a b'").waitFor();
  assert.match(await page.locator("#locks").innerText(), /'a {2}b'/);
});

test("the id of a read-only transaction is not said to be missing", async () => {
  const id = randomUUID();
  assert.equal((await post("/v1/transactions", { id, operations: [{ op: "row.get", table: "browser", key: { id: "a" } }] })).status, "COMMITTED");
  const page = await openDashboard();
  await page.getByLabel("Transaction id").fill(id);
  await page.getByRole("button", { name: "Look up" }).click();
  assert.match(await page.locator("#outcome p").innerText(), /no outcome is stored\. A read-only/);
});

test("a client that sends a step every 100 ms is not called silent", async (context) => {
  const handle = await beginTransaction(context, [createLock("active")]);
  const page = await openDashboard();
  const advice = page.locator("#locks .advice").getByText("Its client keeps it open");
  for (let step = 2; (await advice.count()) === 0; step++) {
    assert.ok(step < 200, await page.locator("#locks").innerText());
    await post("/v1/transactions/execute", { handle, step, operations: [createLock("active")] });
    await setTimeout(100);
  }
});

test("the abort command has the TLS options after a sign-in, and its list resumes once it is copied", async (context) => {
  const handle = await beginTransaction(context, [createLock("copied")]);
  const page = await browser.newPage({ permissions: ["clipboard-read"] });
  await signIn(page);

  await page.locator("#locks code").click();
  await page.keyboard.press("ControlOrMeta+c");
  assert.match(await page.evaluate(() => navigator.clipboard.readText()), /^twofold transaction abort \S+ --connect \S+ --ca-file \S+ --token-file \S+/);

  await post("/v1/transactions/rollback", { handle });
  await page.locator("#locks").getByText("None").waitFor();
});

/** Opens a dashboard whose only lock has one holder, which its coordinator does not list. */
function openDashboardWithLock(holdMs, refusalCount, unansweredShards) {
  const holders = [{ attempt: "0.1.1", mode: "EXCLUSIVE", duration_ms: holdMs }];
  const lock = { shard: "document-0", key: "busy", holders, holder_count: 1, longest_hold_ms: holdMs, waiters: [], waiter_count: 0, refusal_count: refusalCount };
  return openDashboard({ "/v1/inspection": (inspection) => Object.assign(inspection, { locks: [lock], unanswered_shards: unansweredShards }) });
}

test("a lock whose short holds refuse many requests turns the header red, and has advice", async () => {
  const page = await openDashboardWithLock(500, 9, []);
  await page.locator("#summary.bad").getByText("1 saturated lock(s)").waitFor();
  await page.locator("#locks .advice").getByText("Shorten these transactions").waitFor();
});

test("a queue behind successive holds of 500 ms is saturated", async () => {
  const holdBriefly = async () => {
    const { handle } = await post("/v1/transactions/begin", { id: randomUUID(), lease_ms: 60_000 });
    await post("/v1/transactions/execute", { handle, step: 1, timeout_ms: 60_000, operations: [createLock("saturated")] });
    await setTimeout(500);
    await post("/v1/transactions/rollback", { handle });
  };
  const page = await openDashboard();
  await Promise.all([...Array.from({ length: 14 }, holdBriefly), page.locator("#summary.bad").getByText("1 saturated lock(s)").waitFor()]);
});

test("advice names a coordinator only if it did not answer", async () => {
  const readAdvice = async (shards) => (await openDashboardWithLock(2000, 0, shards)).locator("#locks .advice").innerText();
  assert.match(await readAdvice(["row-0", "row-1"]), /Check the replicas of row-0, row-1/);
  assert.match(await readAdvice(["coordinator-0"]), /once coordinator-0 answers/);
});

test("the refusals name a node whose counts are missing", async () => {
  const page = await openDashboard({
    "/v1/inspection": (inspection) => (inspection.traffic = inspection.traffic.filter(({ node }) => node !== "coordinator-node-0")),
  });
  assert.equal(await page.locator("#refusals-note").innerText(), "The counts omit coordinator-node-0, which did not answer.");
});

test("a late answer does not replace the outcome of a newer lookup", async () => {
  const page = await openDashboard();
  const delayedRoute = new Promise((resolve) => page.route("**/v1/outcomes?id=first", resolve));
  for (const id of ["first", "second"]) {
    await page.getByLabel("Transaction id").fill(id);
    await page.getByRole("button", { name: "Look up" }).click();
  }
  await page.locator("#outcome").getByText("second").waitFor();

  await (await delayedRoute).fulfill({ json: { status: "COMMITTED" } });
  await page.waitForResponse("**/v1/inspection");

  assert.match(await page.locator("#outcome").innerText(), /^"second"/);
});

test("the archive, zones, splits and an unfinished upgrade are shown", async () => {
  const page = await openDashboard({
    "/v1/status": (status) => {
      Object.assign(status, { pending_splits: ["row-0"], upgrade: "run cluster finalize" });
      status.nodes[0].zone = "north";
    },
    "/v1/archive": (archive) => Object.assign(archive, { state: "behind", url: "s3://bucket", problem: HOSTILE_TEXT }),
  });
  await page.locator("#maintenance .bad").getByText("The archive is behind: ").waitFor();
  await page.locator("#summary.bad").getByText("the archive's state is behind").waitFor();
  const text = await page.locator("#maintenance").textContent();
  assert.ok(text.includes(HOSTILE_TEXT));
  assert.match(text, /Pending splits: row-0.*Upgrade: run cluster finalize/s);
  assert.match(await page.locator("#shards").textContent(), /north/);
  await page.close();
});

test("the header is never green over an archive that fails, hangs or has no point", async () => {
  const running = { url: "s3://bucket", latest_time: null, problem: null };
  for (const [archive, style, text] of [
    [{ ...running, state: "current", problem: "the store is full" }, "bad", "the archive has a problem"],
    [{ ...running, state: "starting" }, "note", "the archive's state is starting"],
    [null, "note", "the archive's state is unknown"],
  ]) {
    const page = await browser.newPage();
    await page.route("**/v1/archive", (route) => archive && route.fulfill({ json: archive }));
    await page.addInitScript(() => {
      const recordGreen = () => (window.wasGreen ||= document.querySelector("#summary.good") !== null);
      new MutationObserver(recordGreen).observe(document, { subtree: true, attributes: true });
    });
    await page.goto(url);

    await page.locator(`#summary.${style}`).getByText(text).waitFor();
    assert.equal(await page.evaluate(() => window.wasGreen), false);
  }
});

test("index builds are shown, and a blocked one turns the header red", async () => {
  const build = { store: "table trips", index: "by_day", built: false, problem: null };
  const page = await openDashboard({
    "/v1/inspection": (inspection) => (inspection.index_builds = [build, { ...build, index: "by_note", problem: HOSTILE_TEXT }]),
  });

  await page.locator("#summary.bad").getByText(/1 blocked index build.*1 index build/).waitFor();
  await page.locator("#maintenance").getByText("Building index by_day of table trips").waitFor();
  assert.ok((await page.locator("#maintenance .bad").textContent()).includes(HOSTILE_TEXT));
});
