// Steps through a list that comes in pages.

import { useState } from "preact/hooks";

/** Like `useState`, but the browser's Back button returns to the value. */
export function useKept<T>(name: string, first: T) {
  const [value, set] = useState<T>(history.state?.[name] ?? first);
  const keep = (value: T) => {
    history.replaceState({ ...history.state, [name]: value }, "");
    set(value);
  };
  return [value, keep] as const;
}

export function usePages(list = "") {
  const [cursors, setCursors] = useKept<string[]>(`pages ${list}`, []);
  const last = cursors.at(-1);
  const buttons = (next: string | null | undefined) => (
    <>
      <button disabled={last === undefined} onClick={() => setCursors(cursors.slice(0, -1))}>
        Previous
      </button>
      <button disabled={next == null} onClick={() => setCursors([...cursors, next!])}>
        Next
      </button>
    </>
  );
  return { after: last === undefined ? "" : `&after=${encodeURIComponent(last)}`, buttons };
}
