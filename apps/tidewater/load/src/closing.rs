//! The final books: with every trade's end known and none in flight, each read has one right answer.

use anyhow::{Result, ensure};
use crank_client::Answer;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;

use crate::actors::{self, Balance};
use crate::check::{owned, require};
use crate::copies::{Fingerprint, Share};
use crate::crew::{BULK_IN_FLIGHT, Crew, PATIENCE};
use crate::progress::Progress;
use crate::trading::{Fate, Floor};
use crate::traffic::Order;

pub(crate) fn close(floor: &Floor, crew: &Crew, share: Share, progress: Progress) -> Result<()> {
    resolve_doubts(floor, crew)?;
    repeat_keys(floor, crew)?;

    let summaries = floor.books.touched_contracts().into_iter();
    let mut reads: Vec<_> = summaries.map(|contract| Order::Summary { contract }).collect();
    if share.is_whole() {
        reads.extend((0..floor.market.firms()).map(|firm| Order::Balance { firm }));
    }
    progress.count("checking the books", reads.len(), |done| {
        crew.each(&reads, BULK_IN_FLIGHT, async |client, &read| {
            done.step();
            answered(floor.place(&client.with_timeout(PATIENCE), read).await.fate)
        })
    })?;
    if share.is_whole() { Ok(()) } else { check_shared_firms(floor, crew, share) }
}

/// Sends again, with the same key, each settlement whose outcome is still unknown.
fn resolve_doubts(floor: &Floor, crew: &Crew) -> Result<()> {
    let in_doubt = std::mem::take(&mut *floor.in_doubt.lock());
    crew.alone(async |client| {
        let client = client.with_timeout(PATIENCE);
        // Once one has outlasted our patience, the run has failed and the rest need not.
        let resolved = stream::iter(in_doubt)
            .take_while(|_| std::future::ready(floor.in_doubt.lock().is_empty()))
            .map(|pending| floor.settle(&client, pending));
        resolved.buffer_unordered(BULK_IN_FLIGHT).count().await
    });
    ensure!(floor.in_doubt.lock().is_empty(), "the outcome of some settlements is still unknown");
    Ok(())
}

/// The same key again must give the first answer. If it ran again instead, the books will show it.
fn repeat_keys(floor: &Floor, crew: &Crew) -> Result<()> {
    let repeats = Vec::from(std::mem::take(&mut *floor.to_repeat.lock()));
    crew.each(&repeats, BULK_IN_FLIGHT, async |client, (request, first)| {
        let again = match client.with_timeout(PATIENCE).send(request).await {
            // A slow run's sample can outlive a short window. That is the promised answer.
            Err(error) if error.problem.code == "key_expired" => return Ok(()),
            again => again?,
        };
        let json = |answer: &Answer| serde_json::to_string(answer);
        let (first, again) = (json(first)?, json(&again)?);
        if first != again {
            floor.judge(request, Err(format!("answered {first}, and then {again}")));
        }
        Ok(())
    })
}

/// Checks our share of the firms against the trades of all copies.
fn check_shared_firms(floor: &Floor, crew: &Crew, share: Share) -> Result<()> {
    let market = floor.market;
    let mut ours = Fingerprint::default();
    for firm in 0..market.firms() {
        ours.add(market, firm, floor.books.changes(firm));
    }
    let traded = crew.alone(async |client| share.meet(client, market, "closed", &ours).await)?;

    let found = Mutex::new(Fingerprint::default());
    let firms = (0..market.firms()).filter(|&firm| share.has(Fingerprint::group_of(firm)));
    crew.each(&firms.collect::<Vec<_>>(), BULK_IN_FLIGHT, async |client, &firm| {
        let check = |balance: &Balance| {
            let closing = owned(balance)?.into_iter().map(|(asset, n)| (asset, i128::from(n)));
            let opening = market.endowment(firm).map(|(asset, n)| (asset, -i128::from(n)));
            found.lock().add(market, firm, closing.chain(opening));
            require!(balance.open_holds == 0, "{} holds are left", balance.open_holds);
            Ok(())
        };
        let request = actors::balance(market.firm_id(firm));
        answered(floor.read(&client.with_timeout(PATIENCE), request, check).await.fate)
    })?;
    for group in found.lock().differences(&traded).filter(|&group| share.has(group)) {
        floor.findings.add(format!(
            "firm/{}, or one whose number is a multiple of {} higher: its books do not match the \
             settled trades",
            market.firm_id(group),
            Fingerprint::GROUPS,
        ));
    }
    Ok(())
}

fn answered(fate: Fate) -> Result<()> {
    ensure!(!matches!(fate, Fate::Refused | Fate::Unknown), "a read was not answered in time");
    Ok(())
}
