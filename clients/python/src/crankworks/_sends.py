"""Whether anyone else may have sent a key. Only if not can a refusal speak for the whole call."""

import os
from weakref import WeakValueDictionary


class Sends:
    """The sends under one key that may have been saved, for as long as its `Call` lives.

    Only a key that a `Call` has made has this record. Any other may have been sent by anyone.
    """

    by_key: "WeakValueDictionary[str, Sends]" = WeakValueDictionary()

    def __init__(self) -> None:
        self.unrefused: set[object] = set()

    @classmethod
    def begin_with(cls, key: str) -> "Sends":
        sends = cls.by_key[key] = cls()
        return sends

    @classmethod
    def disclose(cls, key: str) -> None:
        """Notes that the program has seen a key, and so may have handed it on."""
        if (sends := cls.by_key.pop(key, None)) is not None:
            sends.unrefused.add(object())


# Parent and child would each take their own sends for all that there are.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=Sends.by_key.clear)
