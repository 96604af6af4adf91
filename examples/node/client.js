// A gRPC client that needs only twofold.proto. Usage: node client.js [HOST:PORT of a coordinator node]
import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

// An int64 travels as a string, because a JavaScript number holds only 53 bits.
const protoPath = fileURLToPath(new URL("twofold.proto", import.meta.url));
const definition = protoLoader.loadSync(protoPath, { longs: String, enums: String });
const { Twofold } = grpc.loadPackageDefinition(definition).twofold.v1;

// Each call repeats the first history id, so that a cluster that is restored meanwhile refuses it.
const HISTORY_HEADER = "twofold-history-id";
let historyId;
const pinHistory = (options, nextCall) =>
  new grpc.InterceptingCall(nextCall(options), {
    start(requestHeaders, _listener, next) {
      if (historyId) {
        requestHeaders.set(HISTORY_HEADER, historyId);
      }
      next(requestHeaders, {
        onReceiveMetadata(responseHeaders, nextMetadata) {
          historyId ??= responseHeaders.get(HISTORY_HEADER)[0];
          nextMetadata(responseHeaders);
        },
      });
    },
  });
const client = new Twofold(process.argv[2] ?? "127.0.0.1:7401", grpc.credentials.createInsecure(), {
  interceptors: [pinHistory],
});

const call = (method, request) => promisify(client[method]).call(client, request, { deadline: Date.now() + 10_000 });
const createField = (name, value) => ({ name, value: { int64Value: String(value) } });

/** Resends the same request until its reply is final. A gRPC error leaves the outcome unknown. */
async function transact(request) {
  let lastMessage;
  for (let delayMs = 10; delayMs < 5000; delayMs *= 2) {
    const reply = await call("transact", request).catch((error) => ({ status: "UNKNOWN", error }));
    if (reply.status !== "RETRY" && reply.status !== "UNKNOWN") {
      return reply;
    }
    lastMessage = reply.error.message;
    await sleep(delayMs);
  }
  throw new Error(`no final reply, so resend or resolve ${request.id} later: ${lastMessage}`);
}

await call("changeSchema", { createCollection: "statements" });
await call("changeSchema", {
  createTable: {
    name: "accounts",
    partitionKey: ["account_id"],
    columns: [
      { name: "account_id", type: "INT64" },
      { name: "cents", type: "INT64" },
    ],
  },
});

const eventTimeMs = Date.now();
const account = { table: "accounts", key: [createField("account_id", eventTimeMs)] };
const statement = { collection: "statements", key: String(eventTimeMs) };
const createDeposit = (number) => ({
  id: `deposit-${number}@${eventTimeMs}`,
  operations: [
    { rowAdd: { ...account, deltas: [createField("cents", 1)] } },
    { documentAppend: { ...statement, path: "/deposits", json: JSON.stringify(number), create: true } },
  ],
});

const opening = { rowInsert: { ...account, values: [createField("cents", 2n ** 53n)] } };
assert.equal((await transact({ id: `open@${eventTimeMs}`, operations: [opening] })).status, "COMMITTED");
console.log("deposit:", (await transact(createDeposit(0))).status);

// The stream carries many requests in one message. Deposit 0 is a duplicate.
const deposits = [0, 1, 2].map(createDeposit);
const stream = client.stream();
stream.on("data", ({ replies = [] }) => {
  for (const { tag, reply } of replies) {
    console.log(`stream, tag ${tag}: ${reply.status}${reply.duplicate ? " (duplicate)" : ""}`);
  }
});
stream.end({ requests: deposits.map((deposit, index) => ({ tag: index + 1, request: { transact: deposit } })) });
await once(stream, "end");

const { results } = await transact({ operations: [{ rowGet: account }, { documentGet: statement }] });
const cents = BigInt(results[0].row.columns[1].value.int64Value);
console.log(`balance ${cents}, statement ${results[1].documentJson}`);
assert.equal(cents, 2n ** 53n + 3n);
assert.deepEqual(JSON.parse(results[1].documentJson).deposits.sort(), [0, 1, 2]);
client.close();
