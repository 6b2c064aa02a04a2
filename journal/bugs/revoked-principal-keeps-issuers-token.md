# An issuer's token outlived the revocation of its principal

An independent check of the guards found it, with an issuer whose clock was 5 seconds ahead. A token was accepted with an `iat` up to a minute ahead, and that date was compared with the nodes' time of the revocation.

Such a token is now dated a minute before its `iat`, which is never later than the first moment at which a node accepts it. Refusing every token from the future would have shut all users out whenever the issuer is a second ahead.

`a_token_is_dated_no_later_than_it_is_first_accepted` shows it. After a revocation of its principal, or a restore, an issuer's tokens of the next minute are refused too.
