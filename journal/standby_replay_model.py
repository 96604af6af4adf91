"""Exhaustive model of the replay of flushed batches to a promoted standby. Run it with python3.

One shard has two rows, each in its own table. Row 1's table is created, or attached with a foreign
row, and may be detached. A promotion selects any state that the database ever had, including those
of abandoned timelines. A sent write may apply at any later time, which also covers stale leaders.
A read or a snapshot combines the dirty set with any database state whose fence passes the check.
"""
import sys
from collections import deque, namedtuple

State = namedtuple("State", "values dirty issued cleared floor retained flush writes catalog database history promotions")
Database = namedtuple("Database", "values fence catalog")
Write = namedtuple("Write", "number min_fence rows")
ABSENT, PRESENT, DETACHING, DETACHED = range(4)
MAX_COMMITS, MAX_BATCHES, MAX_PROMOTIONS, FOREIGN_VALUE = 2, 3, 2, 10
MUTATIONS = {
    "a flush ignores a fence below the cleared number": "no_min_fence",
    "a replayed write ignores a second promotion": "no_replay_min_fence",
    "a replayed write ignores a higher fence": "no_max_fence",
    "a replayed write sets the fence to the cleared number": "early_fence",
    "expiry does not raise the lowest replayable fence": "no_floor",
    "reads accept a replayable fence": "early_read",
    "DDL is repeated across an attachment": "repeat_attachment",
    "the replay skips rows of a detached table": "skip_detached",
}


def set_database(state, database):
    history = state.history | {database} if state.promotions < MAX_PROMOTIONS else frozenset()
    return state._replace(database=database, history=history)


def list_transitions(state, mutation, is_attached):
    database = state.database
    if sum(value % FOREIGN_VALUE for value in state.values) < MAX_COMMITS:
        for row in (0, 1) if state.catalog == PRESENT else (0,):
            values = tuple(value + (index == row) for index, value in enumerate(state.values))
            yield f"commit row {row}", state._replace(values=values, dirty=state.dirty | {row})
    if state.catalog == ABSENT and not is_attached:
        yield "create", state._replace(catalog=PRESENT)
    if state.catalog == ABSENT and is_attached and not state.flush and database.fence >= state.cleared and state.issued < MAX_BATCHES:
        number = state.issued + 1
        attached = state._replace(catalog=PRESENT, values=(state.values[0], FOREIGN_VALUE), issued=number, cleared=number)
        yield "attach", set_database(attached, database._replace(values=(database.values[0], FOREIGN_VALUE), fence=number))
    if state.catalog == PRESENT:
        yield "begin detachment", state._replace(catalog=DETACHING)
    if state.catalog == DETACHING == database.catalog and 1 not in state.dirty:
        yield "finish detachment", state._replace(catalog=DETACHED)

    if not state.flush and state.issued < MAX_BATCHES:
        flush = Write(state.issued + 1, state.cleared, tuple((row, state.values[row]) for row in sorted(state.dirty)))
        flush = flush._replace(min_fence=0) if mutation == "no_min_fence" else flush
        yield f"send batch {flush.number}", state._replace(issued=flush.number, flush=(flush, False), writes=state.writes | {flush})
    if state.flush:
        flush, is_applied = state.flush
        yield "the flush times out, or the leader changes", state._replace(flush=None)
        if is_applied:
            rows = tuple((row, value) for row, value in flush.rows if state.values[row] == value)
            yield f"confirm batch {flush.number}", state._replace(
                flush=None, cleared=flush.number, dirty=state.dirty - {row for row, _ in rows},
                retained=state.retained + (((flush.number, rows),) if rows else ()))
    if state.retained:
        floor = state.floor if mutation == "no_floor" else state.retained[0][0]
        yield "expire a batch", state._replace(retained=state.retained[1:], floor=floor)

    min_catalog = DETACHING if state.catalog == DETACHED else PRESENT if is_attached and state.catalog else ABSENT
    is_replayable = state.floor <= database.fence < state.cleared and (database.catalog >= min_catalog or mutation == "repeat_attachment")
    if database.catalog < state.catalog and (is_replayable or database.fence >= state.cleared):
        yield "run DDL", set_database(state, database._replace(catalog=state.catalog))
    if is_replayable and database.catalog == state.catalog:
        number, rows = next((batch for batch in state.retained if batch[0] > database.fence), (state.cleared, ()))
        known_rows = tuple((row, value) for row, value in rows if row == 0 or state.catalog != DETACHED)
        if known_rows == rows or mutation == "skip_detached":
            write = Write(state.cleared if mutation == "early_fence" else number,
                          0 if mutation == "no_replay_min_fence" else database.fence, known_rows)
            yield f"replay batch {number}", state._replace(writes=state.writes | {write})

    for write in state.writes:
        if write.min_fence <= database.fence and (database.fence < write.number or mutation == "no_max_fence"):
            values = tuple(dict(write.rows).get(row, value) for row, value in enumerate(database.values))
            applied = state._replace(writes=state.writes - {write}, flush=(write, True) if state.flush == (write, False) else state.flush)
            yield f"write {write.number} applies", set_database(applied, database._replace(values=values, fence=max(write.number, database.fence)))
    for standby in state.history - {database}:
        yield f"promote a standby at fence {standby.fence}", set_database(state._replace(promotions=state.promotions + 1), standby)


def find_violation(state, mutation):
    min_fence = state.floor if mutation == "early_read" else state.cleared
    for database in state.history | {state.database}:
        for row in {0, 1} - state.dirty:
            if database.fence >= min_fence and database.values[row] != state.values[row]:
                return f"fence {database.fence} passes the check with an outdated row {row}"


def search_states(mutation, is_attached):
    """Returns the shortest trace to a violation, or None, and the number of states."""
    database = Database((0, 0), 0, ABSENT)
    initial = State((0, 0), frozenset(), 0, 0, 0, (), None, frozenset(), ABSENT, database, frozenset({database}), 0)
    parents, queue = {initial: None}, deque([initial])
    while queue:
        state = queue.popleft()
        if violation := find_violation(state, mutation):
            trace = [violation]
            while parents[state]:
                state, label = parents[state]
                trace.insert(0, label)
            return trace, len(parents)
        for label, successor in list_transitions(state, mutation, is_attached):
            if successor not in parents:
                parents[successor] = (state, sys.intern(label))
                queue.append(successor)
    return None, len(parents)


if __name__ == "__main__":
    runs = [(description, mutation, mutation == "repeat_attachment") for description, mutation in MUTATIONS.items()]
    runs += [("all rules, attached table", None, True), ("all rules, created table", None, False)]
    failure_count = 0
    for description, mutation, is_attached in runs:
        trace, state_count = search_states(mutation, is_attached)
        failure_count += bool(trace) != bool(mutation)
        print(f"{description} ({state_count} states): {'; '.join(trace or ['no violation'])}", flush=True)
    sys.exit(failure_count > 0)
