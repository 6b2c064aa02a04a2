// A button that changes something, and the dialog in which its user confirms that.

import { type ComponentChildren, render } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { freshKey, lapses, type Problem } from "../api/client";
import { type Need, useMay } from "../session";
import { Trouble } from "./Panel";

interface Props {
  need: Need;
  verb: string;
  title: string;
  /** What it does, and any fields that it needs. */
  children: ComponentChildren;
  /** The key stays the same if the user tries again. */
  send: (fields: Record<string, string>, key: string) => Promise<unknown>;
  done?: () => void;
  /** A box that appears once the server has refused with this code, and must be ticked to go on. */
  consent?: { code: string; name: string; label: string };
}

export function Order(props: Props) {
  // The page moves on, and this button may go. So the dialog lives apart, and stays as it was first shown.
  const ask = () => {
    const holder = document.body.appendChild(document.createElement("div"));
    const closed = () => {
      render(null, holder);
      holder.remove();
    };
    render(<Dialog {...props} closed={closed} />, holder);
  };
  return useMay(props.need) ? <button onClick={ask}>{props.verb}</button> : null;
}

function Dialog(props: Props & { closed: () => void }) {
  const { verb, title, children, send, done, consent, closed } = props;
  const dialog = useRef<HTMLDialogElement>(null);
  const [key] = useState(freshKey);
  const [state, setState] = useState<"open" | "sending" | Problem>("open");
  const [needsConsent, setNeedsConsent] = useState(false);
  useLayoutEffect(() => {
    const [shown, gone] = [dialog.current!, new AbortController()];
    shown.showModal();
    addEventListener("hashchange", () => shown.close(), { signal: gone.signal });
    lapses.addEventListener("lapse", () => shown.close(), { signal: gone.signal });
    return () => gone.abort();
  }, []);
  const submit = async (event: Event) => {
    event.preventDefault();
    setState("sending");
    try {
      await send(fieldsOf(event), key);
      dialog.current?.close();
      done?.();
    } catch (problem) {
      setState(problem as Problem);
      if ((problem as Problem).code === consent?.code) setNeedsConsent(true);
    }
  };
  return (
    <dialog ref={dialog} onClose={closed} aria-label={title}>
      <form onSubmit={submit}>
        <h2>{title}</h2>
        {children}
        {typeof state === "object" && <Trouble problem={state} />}
        {consent && needsConsent && (
          <label class="consent">
            <input type="checkbox" name={consent.name} required />
            <span>{consent.label}</span>
          </label>
        )}
        <div class="buttons">
          <button type="button" onClick={() => dialog.current!.close()}>
            Cancel
          </button>
          <button class="primary" disabled={state === "sending"}>
            {verb}
          </button>
        </div>
      </form>
    </dialog>
  );
}

export const fieldsOf = (submitted: Event) =>
  Object.fromEntries(new FormData(submitted.target as HTMLFormElement)) as Record<string, string>;

export function Field(props: { name: string; label: string; hint?: string; required?: boolean }) {
  return (
    <label>
      <span>{props.label}</span>
      <input
        name={props.name}
        placeholder={props.hint}
        required={props.required}
        autocomplete="off"
        spellcheck={false}
      />
    </label>
  );
}

export const Note = () => <Field name="note" label="Note for the logbook" />;
