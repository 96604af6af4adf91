# The dashboard missed an id that was pasted with a space

`dashboard-1`, found by a tester of the dashboard.

**How it showed.** A committed id with a space before or after it "has not arrived", and the page advised resolving it.

**Cause.** Whitespace is part of an id, and the page did not show it.

**Fix.** The page warns, looks the id up with and without the whitespace, and quotes each. Trimming alone would misreport an id that does end in a space.

**Test.** "an id with surrounding whitespace is also looked up without it" in `dashboard.test.js`.

**Cost.** A second lookup for such an id.
