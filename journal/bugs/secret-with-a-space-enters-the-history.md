# A secret with a space at its end entered the history

It was found by trying other systems' bug reports. HTTP drops that space, so the key worked, but the node looked for it with the space.

The value is now trimmed as HTTP would trim it. `a_secret_is_filled_in_only_for_its_own_app_and_server` reads such a file.
