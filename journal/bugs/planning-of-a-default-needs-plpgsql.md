# The planning of a default needs PL/pgSQL

**Name:** `stores10-4`. **Found by** a tester of the fixes for the stores. **Open.** [The planning of stored defaults](planning-of-a-default-refused-valid-inserts.md) caused it.

**Symptom.** After `REVOKE USAGE ON LANGUAGE plpgsql`, inserts into a table with `DEFAULT uuid_generate_v4()` get RETRY, and the message names the language.

**Cause.** The copy of such a table comes with a temporary PL/pgSQL function, which runs an `EXPLAIN`. The role also needs that language to create the guard, but 0.6.0 served writes without it afterwards.

**Why it is open.** Three ways were examined by reading, and none was built. The manual now names the privilege.

- Undoing that fix, or skipping the planning without the privilege, would again commit the value of a handler that caught an error at planning.
- A function in SQL needs USAGE on that language, which the role has never needed.
- A permanent function in `twofold_internal` needs the privilege at the upgrade, and a new format of that schema.

**Test.** `UserCodeTest.defaultWithUserCodeIsComputedWithoutUsageOfPlpgsql` is expected to fail.
