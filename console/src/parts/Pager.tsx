// Steps through a list that comes in pages.

import { useState } from "preact/hooks";

export function usePages() {
  const [cursors, setCursors] = useState<string[]>([]);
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
