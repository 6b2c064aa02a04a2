# A client's text in a header became the API key

An independent check of the guards found it. A client wrote `{{secret:pay}}` in a memo that the actor passed on in a header. The node filled the key in, and the server's answer gave it to the client.

The node searched each header's finished text, in which the app's words and the client's look alike. A secret is now a value of its own kind in both SDKs, and travels in its own member of the request. No node searches text for one.
A request of an older module lacks that member. If it has the placeholder it is `unsent`, and says to build the app again. `crank upgrade` names such modules. The macro and the compiler convert a header's *literal*, which only the author can write, so that is usually the whole step.
Any other such literal is refused in TypeScript. In Rust the build sees only the module's bytes, and warns.

`text_stays_text_and_an_older_modules_placeholder_is_not_sent` and `only_the_apps_own_words_name_a_secret` show it. Each request grows by 16 bytes.
