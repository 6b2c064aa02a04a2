# Behind nginx, the TypeScript client ended small calls as `too_large`

**Fixed.** An independent check of the clients found it.

- **How it showed.** Of 1,000 calls of 2 KB that were made at once, or in one `batch`, 872 were refused for good.
- **The cause.** A body was bounded by its lines and not by its bytes, and every line got the proxy's 413.
- **The fix.** `takeBody` cuts every body at 512 KiB. A larger line goes alone.
- **The test.** "no call is too large for a proxy because of the calls beside it". Without the fix, all of its 903 calls failed.
- **The cost.** A `batch` of large calls takes more requests.
