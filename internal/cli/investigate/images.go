package investigate

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/rebuild"
)

// imageFlag adds --image to a command that has --identity, which that makes needless.
func imageFlag(cmd *cobra.Command, images *[]string) {
	// This reads servers that are switched off. It is off because running ones know more than any image. Turn it on
	// when only their disks are left. See journal/images.md.
	cmd.Flags().StringArrayVar(images, "image", nil,
		"read a server's folders `KEYS,DATA[,DISK]...`, with no network and no grant; give it once for each server")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if len(*images) == 0 {
			return nil
		}
		return cmd.Flags().SetAnnotation("identity", cobra.BashCompOneRequiredFlag, []string{"false"})
	}
}

// connect returns an investigator of the running servers, or of the images if there are any. Results are
// the files and folders that the command will write.
func connect(cmd *cobra.Command, clusterFile, identityDir string, images []string, results ...string) (*rebuild.Investigator, io.Closer, error) {
	if len(images) == 0 {
		investigator, err := rebuild.Connect(clusterFile, identityDir)
		return investigator, investigator, err
	}
	var foldersOfEach [][]string
	for _, image := range images {
		folders := strings.Split(image, ",")
		if len(folders) < 2 || slices.Contains(folders, "") {
			return nil, nil, command.UsageError("--image %q: give a server's identity folder, a comma, and its data folder, and then any further disks", image)
		}
		foldersOfEach = append(foldersOfEach, folders)
	}
	for _, result := range results {
		for _, folder := range slices.Concat(foldersOfEach...) {
			if result != "" && (liesIn(folder, result) || liesIn(folder, destination(result))) {
				return nil, nil, command.UsageError("%s lies in the image %s, which must not change: choose another place", result, folder)
			}
		}
	}
	return openImages(cmd, clusterFile, foldersOfEach)
}

// liesIn reports whether a name, which need not exist yet, is a folder or leads into it.
func liesIn(folder, name string) bool {
	info, err := os.Stat(folder)
	if err != nil || name == "" {
		return false
	}
	path, err := filepath.Abs(name)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if above, err := os.Stat(path); err == nil && os.SameFile(above, info) {
			return true
		}
	}
	return false
}
