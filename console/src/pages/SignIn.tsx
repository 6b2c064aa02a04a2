// Asks for a token. It is kept for this tab alone.

import { Problem, token } from "../api/client";
import { Logo } from "../parts/Header";
import { fieldsOf } from "../parts/Order";
import { Trouble } from "../parts/Panel";

export function SignIn({ refusal, given }: { refusal: Problem; given: () => void }) {
  const submit = (event: Event) => {
    event.preventDefault();
    token.set(
      fieldsOf(event)
        .token.trim()
        .replace(/^Bearer\s+/i, ""),
    );
    given();
  };
  return (
    <form class="panel sign-in form" onSubmit={submit}>
      <h1 class="brand">
        <Logo /> Crankworks
      </h1>
      <p>
        This cluster needs a token. An admin makes one with <code>crank token new</code>.
      </p>
      <input
        name="token"
        type="password"
        aria-label="Token"
        placeholder="Token"
        pattern="\s*([Bb]earer\s+)?[!-~]+\s*"
        title="A token is one word, with no spaces"
        autocomplete="off"
        autofocus
        required
      />
      {refusal.code === "bad_token" && (
        <p>That is no token of this cluster. Check that you have copied all of it.</p>
      )}
      {refusal.code !== "no_token" && <Trouble problem={refusal} />}
      <button class="primary">Sign in</button>
      <p class="quiet">It is kept until this tab is closed, and sent only to this node.</p>
    </form>
  );
}
