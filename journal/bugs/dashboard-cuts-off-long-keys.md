# The dashboard cuts off long keys

Entry: `dashboard-6`. Found by a tester of the dashboard. Fixed.

**Symptom.** The second key of a deadlock between keys of 128 bytes cannot be read.

**Cause.** A cell had a maximum height of five lines, and scrolled inside a list that also scrolls. The inspection had both keys.

**Fix.** Cells have their full height, and the list of deadlocks may be twice as high.

**Test.** "a deadlock shows both of its keys of 128 bytes" in `dashboard.test.js`.

**Cost.** A key of 500 bytes can fill the visible part of its list.
