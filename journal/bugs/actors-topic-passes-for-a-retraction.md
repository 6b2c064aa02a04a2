# An actor's event passed for a retraction

An independent check of the guards found it. An actor put a client's text in a topic, and a reader of `settled` got `retracted:settled`, which tells it to take a true event back.

Nothing reserved that prefix. An actor that emits it now fails. `an_actor_cannot_emit_a_retraction` shows it. Such events that are already in a history stay there.
