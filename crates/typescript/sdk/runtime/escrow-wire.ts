// The numbers of the questions to the escrow, and of its answers.

/** In the order of `crank_abi::EscrowAsk`. */
export const enum Question {
  Change,
  EndHold,
  Resume,
  Standing,
  Deposit,
  Split,
  Merge,
  Total,
  Totals,
  ChangeUntil,
  Transfer,
}

/** In the order of `crank_abi::Progress`. */
export const enum Progress {
  Done,
  Held,
  Wait,
  Short,
  Overflow,
  Objection,
  PartyShort,
  PartyOverflow,
  PartyAbsent,
  Late,
}
