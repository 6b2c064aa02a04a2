//! What a module says about itself.

use serde::{Deserialize, Serialize};

use crate::{Splitting, VatRule, Vats};

/// An app: its actor types, their methods, and who may call them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The app's name. A module deployed under the same name is an upgrade.
    pub name: String,
    /// The author's version, for people.
    pub version: String,
    /// The actor types.
    pub types: Vec<ActorType>,
}

/// One type of actor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorType {
    /// The `type` of `type/id`.
    pub name: String,
    /// The author's description.
    pub docs: String,
    /// How actors of this type are grouped into vats.
    pub vats: Vats,
    /// Another type of this app. An id `PREFIX:NAME` then lives in the same slot as that type's actor `PREFIX`.
    #[serde(default)]
    pub beside: Option<String>,
    /// Whether its actors have an escrow, and so may split.
    #[serde(default)]
    pub escrow: Option<Splitting>,
    /// The types of this app whose actors may name that escrow in a transfer.
    #[serde(default)]
    pub moved_by: Vec<String>,
    /// The JSON Schema of the root value, as JSON text.
    pub state_schema: String,
    /// Its methods and views.
    pub methods: Vec<Method>,
    /// Its maps.
    pub maps: Vec<Map>,
    /// Every change that the shape of its state has ever had, oldest first.
    pub migrations: Vec<Migration>,
    /// Methods and maps that earlier versions had, and that were removed on purpose.
    pub retired: Vec<String>,
}

/// One of an actor's ordered maps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The name under which its rows are stored.
    pub name: String,
    /// The JSON Schema of its keys, as JSON text. No upgrade can change it.
    pub key_schema: String,
    /// The JSON Schema of its values, as JSON text.
    pub value_schema: String,
}

/// One change to the shape of the root value, or of one map's values.
///
/// Each of those has its own *shapes*, numbered from 0. The first migration that names it leads from
/// shape 0 to shape 1, and so on, and the module's own code uses the last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The map, or nothing for the root value.
    pub map: Option<String>,
    /// The JSON Schema of the shape that it leads from, as JSON text.
    pub before_schema: String,
    /// That of the shape that it leads to, which must be the next one's `before_schema`, or the code's own.
    pub after_schema: String,
}

/// One method or view.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method {
    /// The name by which it is called.
    pub name: String,
    /// The author's description.
    pub docs: String,
    /// Whether it may have effects.
    pub kind: MethodKind,
    /// Who may call it.
    pub access: Access,
    /// Other apps, by name, whose actors may call it too.
    pub grants: Vec<String>,
    /// The JSON Schema of the argument, as JSON text.
    pub argument_schema: String,
    /// The JSON Schema of the result, as JSON text.
    pub result_schema: String,
}

/// Whether a method may have effects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MethodKind {
    /// It runs as a crank, in the kernel's order. If it never waits or forwards, it is a transaction. Older modules
    /// list their forwarders and workflows so too.
    Update,
    /// It only reads, so clients can run it without a batch.
    View,
    /// It happens wholly or not at all, together with all that it [calls](crate::Ask::CallNow). It never waits.
    Transaction {
        /// How many times the usual fuel it may spend if it begins the transaction, from 1 to [`FUEL_FACTOR_MAX`].
        fuel_factor: u8,
    },
    /// It may wait, and each of its cranks commits by itself. No transaction can call it.
    Workflow,
    /// It never waits, and may forward. It is one transaction with the method that it forwards to, unless its forwards end
    /// at a workflow. It then is that workflow's first step, and commits by itself.
    Forwarder,
}

/// The most fuel that a transaction can ask for, in multiples of the usual.
pub const FUEL_FACTOR_MAX: u8 = 64;

impl MethodKind {
    /// Whether it only reads.
    pub fn is_view(self) -> bool {
        self == Self::View
    }
}

/// Who may call a method.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Clients, and the app's actors.
    Public,
    /// The app's actors.
    Internal,
    /// The app's actors of these types.
    Only(Vec<String>),
}

impl Manifest {
    /// How one of its types is placed.
    pub fn vat_rule(&self, actor_type: &ActorType) -> VatRule {
        let plain = |actor_type: &ActorType| VatRule::new(&actor_type.name, actor_type.vats);
        let other = actor_type.beside.as_ref().and_then(|name| self.actor_type(name));
        other.map_or(plain(actor_type), |other| plain(actor_type).beside(plain(other)))
    }

    /// The name of each type, and how it is placed.
    pub fn vat_rules(&self) -> impl Iterator<Item = (String, VatRule)> {
        self.types.iter().map(|actor_type| (actor_type.name.clone(), self.vat_rule(actor_type)))
    }

    /// The actor type of that name.
    #[inline]
    pub fn actor_type(&self, name: &str) -> Option<&ActorType> {
        self.types.iter().find(|actor_type| actor_type.name == name)
    }
}

impl ActorType {
    /// The method or view of that name.
    pub fn method(&self, name: &str) -> Option<&Method> {
        self.methods.iter().find(|method| method.name == name)
    }
}
