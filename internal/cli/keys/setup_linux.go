package keys

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/host/setup"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// exitNotEnrolled is EX_TEMPFAIL: the same command succeeds once it is given the enrollment.
const exitNotEnrolled = 75

type setupOptions struct {
	cmd                 *cobra.Command
	cluster, dir, spool string
	newKeys             bool
}

// NewSetupCommand returns a command that is listed with those of a host.
func NewSetupCommand() *cobra.Command {
	var o setupOptions
	o.cmd = &cobra.Command{
		Use:   "setup host NAME [ENROLLMENT]",
		Short: "Give this host keys, and install their enrollment",
		Long: `Make this host's keys if it has none that it can use, and install their
enrollment if one is given ("-" is standard input). It is safe to repeat.

It prints the request for a registrar or the authority, unless it has installed
the answer. It exits 0 if the host is enrolled, and 75 if not yet. Until the host
has saved something, it asks the servers, and fails if the life could never save.

If the emitter has found its folder restored, copied or damaged, this makes new
keys. The old keys and the old spool are kept in folders named "earlier".`,
		Example: `  shardwitness setup host web-1 --cluster cluster.json --identity host > web-1.json
  shardwitness setup host web-1 --cluster cluster.json --identity host web-1.pem`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(_ *cobra.Command, args []string) error { return o.run(args) },
	}
	command.ClusterFlag(o.cmd, &o.cluster)
	command.IdentityFlag(o.cmd, &o.dir)
	o.cmd.Flags().StringVar(&o.spool, "spool", "", "the emitter's spool `DIR`, if it is not the usual one")
	// This begins a new life although the old one is sound. It is off so that a revoked host does not ask to be enrolled
	// again before someone has looked at it. Turn it on then, or to rename a host. See journal/setting-up-a-host.md.
	o.cmd.Flags().BoolVar(&o.newKeys, "new-keys", false, "replace keys that are enrolled, such as those of a revoked host")
	return o.cmd
}

func (o *setupOptions) run(args []string) error {
	role, name, hasEnrollment := args[0], args[1], len(args) == 3
	switch {
	case role != string(identity.Host):
		return command.UsageError("only a host can be set up: for other roles, use 'shardwitness keygen'")
	case o.newKeys && hasEnrollment:
		return command.UsageError("no enrollment can be for keys that are yet to be made: leave out --new-keys")
	}
	if err := trust.CheckName(name); err != nil {
		return err
	}
	cluster, err := identity.LoadCluster(o.cluster)
	if err != nil {
		return err
	}
	var enrollment []byte
	if hasEnrollment {
		if enrollment, err = command.ReadInput(o.cmd, args[2]); err != nil {
			return err
		}
	}
	yieldEmptyFolder(o.dir)
	return asOwnerOf(o.dir, func() error {
		if err := o.setEndedLifeAside(cluster); err != nil {
			return err
		}
		id, err := o.loadOrMakeKeys(name, cluster)
		if err != nil {
			return err
		}
		if hasEnrollment {
			if err := o.adopt(id, cluster, enrollment); err != nil {
				return err
			}
		}
		if !hasEnrollment || id.Enrollment == nil {
			if err := o.printRequest(id, cluster); err != nil {
				return err
			}
		}
		if err := o.checkEnrolled(id, cluster); err != nil {
			return err
		}
		// This comes last, since a waiting emitter accepts entries as soon as it finds an enrollment.
		if hasEnrollment {
			if err := id.Install(enrollment); err != nil {
				return err
			}
		}
		command.Say(o.cmd, "%s is enrolled, in its life %d.", id.Name, id.Enrollment.Life)
		return nil
	})
}

// setEndedLifeAside does nothing if the folder's life can go on.
func (o *setupOptions) setEndedLifeAside(cluster *trust.Cluster) error {
	end, err := setup.ReadEnd(o.dir)
	if err != nil {
		return err
	}
	id, fault := setup.Load(o.dir)
	var reason string
	switch {
	case end != nil:
	case errors.Is(fault, setup.ErrDamaged):
		reason = fault.Error()
	case fault == nil && o.newKeys:
		reason = "new keys were asked for"
	case errors.Is(fault, setup.ErrNotEnrolled) && o.newKeys && isFromBeforeRevocation(id, cluster):
		reason = "its keys were made before it was revoked"
	default:
		return nil
	}
	if err := setup.CheckIdle(o.dir); err != nil {
		return err
	}
	if end, err = setup.NoteEnd(o.dir, o.spool, reason); err != nil {
		return err
	}
	oldKeys, oldSpool, err := end.SetAside(o.dir)
	if err != nil {
		return err
	}
	command.Say(o.cmd, "This host's last life has ended: %s.\nIts keys are now in %s, and its spool in %s. Should that hold anything unsaved, 'shardwitness salvage' can read it.",
		command.Printable(end.Reason), oldKeys, oldSpool)
	return nil
}

func isFromBeforeRevocation(id *identity.Identity, cluster *trust.Cluster) bool {
	request, err := id.Request()
	return err == nil && request.AfterVersion < identity.AfterVersion(cluster, id.Name)
}

func (o *setupOptions) loadOrMakeKeys(name string, cluster *trust.Cluster) (*identity.Identity, error) {
	id, err := setup.Load(o.dir)
	if errors.Is(err, setup.ErrNoKeys) {
		id, _, err = identity.CreateHost(o.dir, name, cluster)
	}
	if err != nil && !errors.Is(err, setup.ErrNotEnrolled) {
		return nil, err
	}
	if id.Name != name {
		return nil, fmt.Errorf("%s holds the keys of %s, not of %s: if those are enrolled add --new-keys, and otherwise remove its %s", o.dir, id.Name, name, identity.KeysFile)
	}
	return id, nil
}

// adopt passes over the enrollment of an earlier life of this host. Whoever
// repeats the command after a restore still has that one, and needs the new request.
func (o *setupOptions) adopt(id *identity.Identity, cluster *trust.Cluster, file []byte) error {
	mendEnrollment(id, cluster, file)
	if err := id.Adopt(file); err != nil {
		given, _ := identity.DecodeEnrollments(file)
		if len(given) == 1 && given[0].Host == id.Name && id.Enrollment == nil {
			command.Say(o.cmd, "The enrollment is for other keys of %s than those that it has now.", id.Name)
			return nil
		}
		if len(given) == 1 && given[0].Host != id.Name {
			return fmt.Errorf("that is the enrollment of %s, and not of %s", given[0].Host, id.Name)
		}
		return err
	}
	return id.Enrollment.Verify(cluster)
}

func (o *setupOptions) printRequest(id *identity.Identity, cluster *trust.Cluster) error {
	request, err := id.Request()
	if e := id.Enrollment; e != nil && (err != nil || e.Verify(cluster) == nil) {
		request = identity.Request{Role: identity.Host, Name: e.Host, Link: e.Link, Root: e.Root, AfterVersion: request.AfterVersion}
		err = nil
	}
	if err != nil {
		return fmt.Errorf("%w. Those keys are not enrolled: remove %s from %s, and run this again", err, identity.KeysFile, o.dir)
	}
	return json.NewEncoder(o.cmd.OutOrStdout()).Encode(request)
}

// checkEnrolled fails unless the host has an enrollment under which it can save.
func (o *setupOptions) checkEnrolled(id *identity.Identity, cluster *trust.Cluster) error {
	if id.Enrollment == nil {
		command.Say(o.cmd, "%s is not enrolled yet. Give its request to a registrar or the authority, and run this again with the answer.", id.Name)
		return command.ExitError{Code: exitNotEnrolled}
	}
	if err := id.Enrollment.Verify(cluster); err != nil {
		return command.ExitError{Code: exitNotEnrolled, Err: fmt.Errorf("%w. If the cluster file is right, %s is damaged: "+
			"run this again with the enrollment, which the same request gets again", err, identity.CredentialFile)}
	}
	err := command.CheckCredential(cluster, id.Enrollment)
	if errors.Is(err, trust.ErrRevoked) {
		return fmt.Errorf("%w. --new-keys makes them", err)
	}
	if err != nil {
		return err
	}

	err = setup.CheckCanSave(o.cmd.Context(), cluster, id)
	switch {
	case errors.Is(err, setup.ErrUnchecked):
		// A host may be set up in an outage, or reach only relays.
		command.Say(o.cmd, "Not checked: %v.", err)
		return nil
	case errors.Is(err, setup.ErrNumberTaken):
		if _, err := setup.NoteEnd(o.dir, o.spool, err.Error()); err != nil {
			return err
		}
		return fmt.Errorf("%w. Have the authority 'recall' its lives, and run this again for new keys", err)
	}
	return err
}
