#!/usr/bin/env bash
# A tour of the HTTP interface. Usage: walkthrough.sh [URL of a coordinator node]
set -euo pipefail
url=${1:-http://127.0.0.1:7402}

# With this header, a cluster that is restored meanwhile refuses the requests.
history_header=$(curl --silent --show-error --head "$url/health" | tr -d '\r' | grep -i '^twofold-history-id:')

# Posts a body, prints the reply, and stops unless the HTTP status is the expected one.
post() {
  local expected_status=$1 path=$2 body=$3
  reply=$(curl --silent --show-error --write-out '%{http_code}' --header "$history_header" \
    "$url$path" --data "$body")
  echo "POST $path -> ${reply: -3} ${reply%????}"
  [[ ${reply: -3} == "$expected_status" ]] || { echo "expected $expected_status" >&2 && exit 1; }
}

# An id comes from its event, so that a redelivery repeats it. Here the event is this run.
event=$$@$(date +%s)000

echo "# Create a table and a collection. Repeating this succeeds."
post 200 /v1/tables '{"name": "shelves", "partition_key": ["shelf_id"], "columns": [
  {"name": "shelf_id", "type": "int64"}, {"name": "stock", "type": "int64", "min": 0}]}'
post 200 /v1/collections '{"name": "orders"}'
post 200 /v1/transactions '{"id": "restock/'"$event"'", "operations": [
  {"op": "row.put", "table": "shelves", "key": {"shelf_id": 3}, "values": {"stock": 1}},
  {"op": "document.delete", "collection": "orders", "key": "ada"}]}'

echo "# One transaction writes to both stores."
sale='"operations": [
  {"op": "row.add", "table": "shelves", "key": {"shelf_id": 3}, "deltas": {"stock": -1}},
  {"op": "document.append", "collection": "orders", "key": "ada", "path": "/items",
   "value": {"price": 9.90}, "create": true}]'
post 200 /v1/transactions '{"id": "sale-1/'"$event"'", '"$sale"'}'

echo "# The same id again is a duplicate, and changes nothing."
post 200 /v1/transactions '{"id": "sale-1/'"$event"'", '"$sale"'}'

echo "# A second sale would take the stock below 0, so neither of its halves applies."
post 409 /v1/transactions '{"id": "sale-2/'"$event"'", '"$sale"'}'

echo "# A read needs no id, and sees both stores at one moment."
post 200 /v1/transactions '{"operations": [
  {"op": "row.get", "table": "shelves", "key": {"shelf_id": 3}},
  {"op": "document.get", "collection": "orders", "key": "ada"}]}'
[[ $reply == *'"stock":0},{"value":{"items":[{"price":9.90}]}}'* ]]

echo "# An interactive transaction reads under a lock, and then decides what to write."
post 200 /v1/transactions/begin '{"id": "return/'"$event"'"}'
handle=$(sed -n 's/.*"handle":"\([^"]*\)".*/\1/p' <<<"$reply")
post 200 /v1/transactions/execute '{"handle": "'"$handle"'", "step": 1, "operations": [
  {"op": "document.get", "collection": "orders", "key": "ada", "for_update": true}]}'
post 200 /v1/transactions/commit '{"handle": "'"$handle"'", "step": 2, "operations": [
  {"op": "document.set", "collection": "orders", "key": "ada", "path": "/items", "value": []},
  {"op": "row.add", "table": "shelves", "key": {"shelf_id": 3}, "deltas": {"stock": 1}}]}'

echo "# After a timeout, resolve settles an id. One that has not committed never will."
post 200 /v1/outcomes/resolve '{"id": "sale-1/'"$event"'"}'
post 200 /v1/outcomes/resolve '{"id": "lost/'"$event"'"}'
