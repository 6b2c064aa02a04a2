# A node that was made secure later kept an open data folder

Reproduction: `data-folder-stays-open`

Found by the review of `72f2b53`.

## How it showed

A node that was given `--join-secret` on a folder that it already had left its log readable by every user of the machine.

## Cause

Only a blank folder was closed.

## Fix

A secure node closes its data folder at every start (`server/src/privacy.rs`).

## Test

`a_secure_node_closes_its_data_folder_and_its_archive_however_it_finds_them`. Without the fixes it failed at its check of the archive, which comes first.

## Cost

Access that an operator has granted on purpose is withdrawn at the next start. A secure node does not start on an open folder that it does not own.

## Independent check

The code was read, and no fault was found: the folder is closed before anything is read from it or added to it.
