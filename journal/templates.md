# Templates

## Problem

The client, gRPC and the gateway took 13.6 µs of a check-in, the generator included. Over half of a request's 349 bytes are names, which the client encodes and the gateway parses each time.
A prototype with one hand-written frame for the check-in gained 4.8 µs, but knew its shape and had a second binder.

## Design

- **A template is a request without its values, keys and JSON texts.** A templated request means exactly its expansion, so there is nothing new to specify or validate.
- **One encoder.** The ordinary encoders write to `TemplateEncoder`, which passes arguments on and records all else as tokens. The tokens find the template, and a new template is built from them, so a caller that changes a map meanwhile cannot corrupt the table.
- **One binder.** The gateway parses a template once into the views that the binders read anyway, and a request only loads its arguments into them. Resolved names stay with the views.
- **Each batch carries its templates.** A table for each stream would save about 200 bytes a batch, and need eviction, a budget for thousands of streams and agreement after each reconnection. The gateway finds its views by the template's bytes instead.
- **A shape gets a template at its fourth use,** counted in a small lossy table. Paths or expressions with changing literals therefore stay ordinary requests, and evict nothing.
- **A commit without results is answered by its tag,** in 3 bytes instead of about 60.

A node announces templates in its first reply. A call that is resent to a node of release 0.7.0 is expanded by copying bytes, as is an operation for the feed.

## Measurements

Profiles at 150,000 check-ins a second on 14 cores, one run each. The second had ticks too, and a busier machine.

| µs for each check-in | Before | After |
|---|--:|--:|
| Client: encoding | 1.45 | 1.11 |
| Client: copying and sending | 1.16 | 0.78 |
| Client: decoding replies | 0.25 | 0.15 |
| Gateway: receiving | 0.83 | 0.43 |
| Gateway: parsing | 0.95 | 0.44 |
| Gateway: the stores' binders | 1.27 | 1.13 |
| Gateway: hashing and grouping, now with one pass of SHA-256 | 0.95 | 0.81 |
| Gateway: encoding replies without results | 0.25 | under 0.06 |
| **All gRPC threads of the nodes** | 7.25 | 5.72 |
| **The generator's process** | 6.33 | 6.05 |

That is 1.8 µs, not 4.8. The prototype also skipped each call's future, timeout and resend state, and the building of its operations, which an unchanged program needs.

`TemplateFuzzTest` binds unusual requests both ways under changing schemas, and compares commands, fingerprints, feed entries and errors. The simulator sends half of its one-shot transactions with templates.

## Failures

- The first placeholder was an empty string. A generated class omits that when it encodes a template again, and the argument counts then differed. A test with such a node found it.
- Keeping the previous JSON object's order of members, in place of a sort, changed nothing: 1.13 and 1.24 µs against 1.17 and 1.18. Reverted.

## Binding plans

`bin/experiment BindingCost` runs the client's encoder and the gateway's binder in a hot loop. The figures are the best of 150 alternating rounds, in µs.

| Transaction | Encoding | With a template | Parsing and binding | With a template |
|---|--:|--:|--:|--:|
| Check-in | 0.58 | 0.34 | 2.10 | 1.35 |
| With two updates by expression | 0.78 | 0.42 | 3.26 | 1.97 |
| 48 shapes of up to 30 operations on 36 tables | 2.04 | 1.56 | 7.92 | 5.56 |

The plan of a template is its views: for each catalog they keep the layout, the columns' indexes, the collection and the validated path. HTTP gets them too, since it encodes through the same class.
What remains depends on the values: the canonical form of the JSON is about 40% of a check-in's binding, and the hashes 25%. A row operation takes 0.14 µs in the cluster, key and shard included.
So compiled encoders for each template, which would repeat the binders' rules, could save at most about 0.2 µs. They were not built.
Unary gRPC keeps the views for each kind and store: finding its template would cost the parse that the template saves.

A token with a scope paid for two more passes over each request, for foreign keys. Their result must not be kept for a template, because a null reference is allowed where another value is not.
`ScopePlans` instead remembers, for a scope and a catalog, that no foreign key leaves the scope. Its gain was not measured.

## Where the rest goes

The profile after templates, at 150,000 check-ins a second with 5% reads, in µs.

| A node's gRPC threads | 5.7 | Next |
|---|--:|---|
| Canonical JSON: numbers 0.17, sorting 0.15, strings 0.08 | 0.55 | It defines the fingerprint |
| The other work of the stores' binders | 0.58 | |
| `WorkBuilder`: SHA-256 0.24, XXH3 0.09, copies and arrays 0.48 | 0.81 | Write commands straight into the parts. Compute XXH3 only for an outcome of version 6. |
| Opening the request and loading arguments | 0.44 | |
| Routing, with the outcome's key | 0.36 | The key is now copied from the id's bytes; not measured |
| Results of reads: decoding, sizing, encoding | 0.46 | Pass a document's bytes on without a `String` |
| Sending replies | 0.70 | Half is the system call. Each wave, and each group of reads, is a message. |
| Receiving, and the selector | 0.64 | |
| The rest, in no method above 0.2 | 1.2 | |

| The generator's process | 6.1 | Next |
|---|--:|---|
| The generator itself, with its callbacks and statistics | 2.0 | |
| Encoding, of which strings are 0.34 | 1.1 | |
| Copying into batches, and sending | 0.8 | |
| The selector and parking of the I/O threads | 0.8 | Under ticks they wake for each reply message, and could sleep for a `BatchInterval` after it |
| Reading replies and completing futures | 0.7 | |
| The rest | 0.7 | |

All of these together might save 1.5 µs. A hot loop binds in half of the cluster's time, so the larger part is cold caches between bursts.
