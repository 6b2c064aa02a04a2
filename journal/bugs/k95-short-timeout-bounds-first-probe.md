# A short request timeout also bounded the first probe

**No bug.** It was fixed before 96095e44: see [connecting-bound-by-request-timeout](connecting-bound-by-request-timeout.md).
