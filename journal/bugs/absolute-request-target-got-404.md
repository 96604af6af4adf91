# A request target in absolute form got 404

Entry: `reports5-14`. Found by a tester who checked earlier reports.

**Symptom.** `GET http://HOST/metrics`, as some proxies send it, was an unknown path.

**Cause.** The router matched the whole target.

**Fix.** `Routes.normalizeTarget` removes the scheme and the authority, which replaces the `Host` header before the guard sees it.

**Tests.** `HttpProtocolTest.targetInAbsoluteFormIsRoutedAndItsAuthorityIsGuarded`.

**Cost.** None.
