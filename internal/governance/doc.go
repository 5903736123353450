// Package governance defines how operators change keys and permissions: proposals, approvals, their
// log entries, and the rules that the state machine and an auditor both apply to them. It does no
// I/O.
//
// A proposal that can only narrow the power to move money needs the approvals of three operators,
// and any other needs five. The State holds the keys, submitters, grants and limits that result
// from the accepted proposals. Each accepted proposal is logged with its approvals, so a reader of
// the log can compute the same permissions. No proposal's result depends on the activation of a
// derived key, so that reader needs none of those entries. The replicas also reject a proposal that
// names a key that does not exist, but a rejected proposal is not logged.
//
// docs/reference/governance.md has the rules, and docs/design/upgrades.md argues that the
// activation of new rules is safe.
package governance
