# A secret that a server repeated in another encoding entered the history

An independent check of the promises found it, with a URL, base64, and JSON's `\/`. The node replaced only the exact bytes.

`outbound/echoes.rs` now undoes the escapes of URLs, JSON and HTML up to three times, and each time looks for the value, its hex, and its base64 at each offset. Case and line breaks do not count. It also looks for the
last word of a value such as `Bearer TOKEN`, and for what a value in base64 decodes to. A list of finished encodings was rejected, since each server escapes another set of characters. A cipher, a hash, or a piece of a key is not found.

`a_secret_is_found_in_the_usual_encodings` shows it. A response from a server that has a secret is copied up to eight times, and needs a word of memory for each byte meanwhile. Others cost nothing.

An independent check of this fix used the password `api_token`, as some servers want, and had that word replaced in every response. Either half of `user:password` is now hidden by itself, unless it has only small letters, `-` and `_`.
